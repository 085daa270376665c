//! Passes the log records of all nodes to the app. The app's code runs on a thread of its own, behind a bounded queue.

use std::fmt::{self, Write};
use std::panic;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, RwLock};
use tracing::field::{Field, Visit};
use tracing::level_filters::LevelFilter;
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::types::RidgesyncError;

const MAX_QUEUED_RECORD_COUNT: usize = 1024;

/// How long [`set_logger`] waits for a call of the previous logger to return.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

static DELIVERY: RwLock<Option<Delivery>> = RwLock::new(None);

/// The severity of a record, the highest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, uniffi::Enum)]
pub enum LogLevel {
    /// A failure that the node cannot recover from.
    Error,
    /// A failure that the node retries or repairs.
    Warn,
    /// A rare event of normal operation.
    Info,
    /// The start and end of each session, and similar details.
    Debug,
}

/// One event in a node of this process.
#[derive(uniffi::Record)]
pub struct LogRecord {
    /// The severity.
    pub level: LogLevel,
    /// The Rust module that wrote it.
    pub target: String,
    /// The description, followed by the `NAME=VALUE` pairs.
    pub message: String,
    /// The system clock at the event, in Unix milliseconds.
    pub time_ms: u64,
}

/// Receives log records in order, on one thread that does nothing else.
#[uniffi::export(with_foreign)]
pub trait Logger: Send + Sync {
    /// May block, fail, and call any function of the bindings.
    fn log(&self, record: LogRecord) -> Result<(), RidgesyncError>;
}

/// Sends the records of all nodes of this process, down to `level`, to `logger`. Null discards them. The previous logger
/// gets no queued records, and this call waits up to 5 s for its running call.
#[uniffi::export]
pub fn set_logger(logger: Option<Arc<dyn Logger>>, level: LogLevel) -> Result<(), RidgesyncError> {
    static INSTALLATION: OnceLock<Result<(), String>> = OnceLock::new();
    let build_error = |cause| RidgesyncError::new("internal", format!("cannot set the logger: {cause}"));
    INSTALLATION.get_or_init(install_subscriber).clone().map_err(build_error)?;
    let delivery = logger.map(|logger| Delivery::start(logger, level)).transpose();
    let delivery = delivery.map_err(|error| build_error(error.to_string()))?;
    let previous = std::mem::replace(&mut *DELIVERY.write(), delivery);
    if let Some(previous) = previous {
        previous.stop();
    }
    Ok(())
}

/// Without this, UniFFI panics when a logger throws.
impl From<uniffi::UnexpectedUniFFICallbackError> for RidgesyncError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::new("internal", error.reason)
    }
}

/// The queue and the thread of one logger.
struct Delivery {
    level: LogLevel,
    records: SyncSender<LogRecord>,
    state: Arc<DeliveryState>,
    thread_id: ThreadId,
    /// Disconnects once the thread has released the logger.
    thread_end: Mutex<Receiver<()>>,
}

#[derive(Default)]
struct DeliveryState {
    dropped_count: AtomicU64,
    is_stopped: AtomicBool,
}

impl Delivery {
    fn start(logger: Arc<dyn Logger>, level: LogLevel) -> std::io::Result<Self> {
        let (records, receiver) = mpsc::sync_channel(MAX_QUEUED_RECORD_COUNT);
        let ((end_sender, thread_end), state) = (mpsc::channel(), Arc::<DeliveryState>::default());
        let thread_state = state.clone();
        let thread = thread::Builder::new().name("ridgesync-log".into()).spawn(move || {
            deliver_records(&*logger, &receiver, &thread_state);
            drop(logger);
            drop(end_sender);
        })?;
        Ok(Self {
            level,
            records,
            state,
            thread_id: thread.thread().id(),
            thread_end: Mutex::new(thread_end),
        })
    }

    fn stop(self) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        drop(self.records);
        if thread::current().id() != self.thread_id {
            let _ = self.thread_end.into_inner().recv_timeout(STOP_TIMEOUT);
        }
    }
}

fn deliver_records(logger: &dyn Logger, records: &Receiver<LogRecord>, state: &DeliveryState) {
    for record in records {
        let dropped_count = state.dropped_count.swap(0, Ordering::Relaxed);
        let warning = (dropped_count > 0).then(|| {
            let message =
                format!("the logger is too slow; records were dropped dropped_count={dropped_count}");
            LogRecord::new(LogLevel::Warn, module_path!(), message)
        });
        for record in warning.into_iter().chain([record]) {
            if state.is_stopped.load(Ordering::Relaxed) {
                return;
            }
            // A record about the logger's failure would go to that logger.
            let _ = logger.log(record);
        }
    }
}

impl LogRecord {
    fn new(level: LogLevel, target: &str, message: String) -> Self {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64);
        Self { level, target: target.to_owned(), message, time_ms }
    }
}

impl From<&Level> for LogLevel {
    fn from(level: &Level) -> Self {
        match *level {
            Level::ERROR => Self::Error,
            Level::WARN => Self::Warn,
            Level::INFO => Self::Info,
            _ => Self::Debug,
        }
    }
}

fn install_subscriber() -> Result<(), String> {
    tracing::subscriber::set_global_default(QueueSubscriber).map_err(|error| error.to_string())?;
    // The default hook writes to standard error, which Android discards.
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        tracing::error!("{info}");
        previous_hook(info);
    }));
    Ok(())
}

/// Queues events without waiting. The node has no spans.
struct QueueSubscriber;

impl Subscriber for QueueSubscriber {
    /// The level can change, so `enabled` decides for each event.
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        let is_relevant = metadata.target().starts_with("ridgesync") || *metadata.level() <= Level::WARN;
        if metadata.is_event() && is_relevant { Interest::sometimes() } else { Interest::never() }
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(LevelFilter::DEBUG)
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        DELIVERY.read().as_ref().is_some_and(|delivery| LogLevel::from(metadata.level()) <= delivery.level)
    }

    fn event(&self, event: &Event<'_>) {
        let (mut text, metadata) = (EventText::default(), event.metadata());
        event.record(&mut text);
        let record =
            LogRecord::new(metadata.level().into(), metadata.target(), text.description + &text.pairs);
        if let Some(delivery) = &*DELIVERY.read()
            && record.level <= delivery.level
            && delivery.records.try_send(record).is_err()
        {
            delivery.state.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

#[derive(Default)]
struct EventText {
    description: String,
    pairs: String,
}

impl Visit for EventText {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        let _ = match field.name() {
            "message" => write!(self.description, "{value:?}"),
            name => write!(self.pairs, " {name}={value:?}"),
        };
    }
}
