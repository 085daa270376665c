//! The report as one page that needs no script and no network.

use indicatif::DecimalBytes;

use super::Report;
use super::plot::{Series, draw_lines};
use super::text::choose_time_unit;

impl Report {
    /// A self-contained page with the figures, and plots of delay, hold-back and bytes by link.
    pub fn to_html(&self) -> String {
        let name = escape_text(&self.scenario);
        let verdict = match self.ensure_success() {
            Ok(()) => r#"<p class="passed">Every promise was kept.</p>"#,
            Err(_) => r##"<p class="failed">A promise was violated: <a href="#failures">details</a>.</p>"##,
        };
        let failures: String =
            self.list_failures().map(|failure| format!("<li>{}</li>", escape_text(&failure))).collect();
        let failures = if failures.is_empty() {
            failures
        } else {
            format!(r#"<h2 id="failures">Failures</h2><ol>{failures}</ol>"#)
        };
        let format_figure =
            |(label, value): (&str, String)| format!("<tr><th>{label}</th><td>{value}</td></tr>");
        let figures: String = self.list_figures().into_iter().map(format_figure).collect();
        let (style, delay, held_back, links) =
            (include_str!("style.css"), self.draw_delay(), self.draw_held_back(), self.draw_links());
        format!(
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Fleet report: {name}</title>
<style>{style}</style>
<h1>Fleet report: {name}</h1>
{verdict}
<table>{figures}</table>
<h2>Delay from commit to visible</h2>
{delay}
<h2>Transactions held back</h2>
{held_back}
<h2>Bytes by link</h2>
<table>{links}</table>
{failures}
</html>
"#
        )
    }

    fn draw_delay(&self) -> String {
        let (unit_s, symbol) = choose_time_unit(self.delay_s.max);
        let to_points = |percentiles: &[f64]| {
            (0..).map(f64::from).zip(percentiles.iter().map(|delay| delay / unit_s)).collect()
        };
        let series = [
            Series { label: "Measured", class: "measured", points: to_points(&self.delay_percentiles_s) },
            Series {
                label: "Lower bound",
                class: "bound",
                points: to_points(&self.lower_bound_delay_percentiles_s),
            },
        ];
        draw_lines("Percentile of (transaction, holder) pairs", &format!("Delay, {symbol}"), 0.001, &series)
    }

    fn draw_held_back(&self) -> String {
        let (unit_s, symbol) = choose_time_unit(self.duration_s);
        let interval = self.duration_s / unit_s / self.held_back_over_time.len() as f64;
        let to_points = |(index, &count): (usize, &u64)| {
            [index, index + 1].map(|bound| (bound as f64 * interval, count as f64))
        };
        let points = self.held_back_over_time.iter().enumerate().flat_map(to_points).collect();
        let series = [Series { label: "Worst device", class: "measured", points }];
        draw_lines(&format!("Scenario time, {symbol}"), "Transactions", 1.0, &series)
    }

    fn draw_links(&self) -> String {
        let mut links: Vec<(&String, &u64)> = self.bytes_by_link.iter().collect();
        links.sort_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        let max_bytes = links.first().map_or(0, |(_, bytes)| **bytes).max(1);
        let format_link = |(name, &bytes): (&String, &u64)| {
            let (name, size, width) =
                (escape_text(name), DecimalBytes(bytes), 100.0 * bytes as f64 / max_bytes as f64);
            format!(
                r#"<tr><th>{name}</th><td class="size">{size}</td><td><div class="bar" style="width:{width:.1}%"></div></td></tr>"#
            )
        };
        links.into_iter().map(format_link).collect()
    }
}

fn escape_text(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}
