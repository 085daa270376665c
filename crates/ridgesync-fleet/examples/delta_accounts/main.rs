//! Prints the bytes by column and the CPU time of epoch deltas and of state transfers, for two of a scenario's slowest tablets
//! and four others. See `docs/internals/delta-codec.md`.

mod archive;
mod catch_ups;
mod recording;
mod sentences;
#[allow(dead_code)]
#[path = "../codec_accounts/table.rs"]
mod table;

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    recording: recording::RecordingOptions,
    #[command(flatten)]
    catch_ups: catch_ups::CatchUpOptions,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let recording = recording::load_recording(&arguments.recording)?;
    println!("{}", catch_ups::measure_catch_ups(&recording, &arguments.catch_ups)?);
    Ok(())
}
