//! Experiment switches, read from the environment: `TUNE=name=value,name=value`.

pub fn read_parameter(name: &str, default: f64) -> f64 {
    let settings = std::env::var("TUNE").unwrap_or_default();
    let find_value = |setting: &str| setting.strip_prefix(name)?.strip_prefix('=')?.parse().ok();
    settings.split(',').find_map(find_value).unwrap_or(default)
}

macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| super::tuning::read_parameter($name, $default as f64));
        if option_env!("TUNING").is_some() { *VALUE } else { $default as f64 }
    }};
}

macro_rules! is_on {
    ($name:literal) => {
        tune!($name, 1) != 0.0
    };
}
