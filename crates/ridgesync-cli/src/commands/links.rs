//! `ridgesync links`.

use anyhow::Result;
use indicatif::DecimalBytes;
use ridgesync::http::client::Client;
use serde_json::json;

use crate::output::{Output, format_list, format_time};

#[derive(clap::Args)]
pub struct LinksArguments {
    /// Show today and the days before it, up to 400
    #[arg(long = "days", value_name = "N", default_value_t = 7)]
    day_count: u64,
}

pub fn list_links(arguments: LinksArguments, client: &Client, output: Output) -> Result<()> {
    let days = client.list_link_days(arguments.day_count)?;
    output.print(&json!({ "days": days }), || {
        let rows = days.iter().flat_map(|day| {
            day.links.iter().map(|link| {
                let date = format_time(day.start_s).replace(" 00:00:00", "");
                let kind = if link.is_uplink { "uplink" } else { "local" };
                let [sent, received] =
                    [link.bytes_sent, link.bytes_received].map(|count| DecimalBytes(count).to_string());
                [date, kind.to_owned(), link.peer_name.clone(), sent, received]
            })
        });
        format_list(["DAY", "LINK", "PEER", "SENT", "RECEIVED"], rows, "No traffic on these days.")
    })
}
