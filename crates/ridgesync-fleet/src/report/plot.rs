//! Line plots as inline SVG. The page's style sheet gives the colors.

const WIDTH: f64 = 760.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 28.0;
const BOTTOM: f64 = HEIGHT - 44.0;

/// One line. Its text is written as it is, so it must not come from a scenario.
pub(super) struct Series {
    pub label: &'static str,
    pub class: &'static str,
    pub points: Vec<(f64, f64)>,
}

/// An axis from 0 to a multiple of a round step.
struct Axis {
    step: f64,
    step_count: usize,
}

impl Axis {
    fn new(values: impl Iterator<Item = f64>, min_step: f64) -> Self {
        let max = values.fold(min_step, f64::max);
        let magnitude = 10f64.powf((max / 6.0).log10().floor());
        let step =
            [1.0, 2.0, 5.0].map(|factor| factor * magnitude).into_iter().find(|step| max / step <= 6.0);
        let step = step.unwrap_or(10.0 * magnitude).max(min_step);
        Self { step, step_count: (max / step).ceil() as usize }
    }

    fn project_value(&self, value: f64, from: f64, to: f64) -> f64 {
        from + (to - from) * value / (self.step * self.step_count as f64)
    }

    /// Each tick's value and text.
    fn list_ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let digit_count = (-self.step.log10().floor()).max(0.0) as usize;
        (0..=self.step_count)
            .map(|index| index as f64 * self.step)
            .map(move |value| (value, format!("{value:.digit_count$}")))
    }
}

/// Plots `series`. The ticks of the y axis are at least `min_y_step` apart.
pub(super) fn draw_lines(x_label: &str, y_label: &str, min_y_step: f64, series: &[Series]) -> String {
    let points = series.iter().flat_map(|series| &series.points);
    let x_axis = Axis::new(points.clone().map(|point| point.0), 0.001);
    let y_axis = Axis::new(points.map(|point| point.1), min_y_step);
    let mut svg =
        format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{y_label} by {x_label}">"#);
    for (value, text) in y_axis.list_ticks() {
        let y = y_axis.project_value(value, BOTTOM, TOP);
        svg += &format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#);
        svg += &draw_text(LEFT - 8.0, y + 4.0, "end", &text);
    }
    for (value, text) in x_axis.list_ticks() {
        svg += &draw_text(x_axis.project_value(value, LEFT, RIGHT), BOTTOM + 18.0, "middle", &text);
    }
    svg += &draw_text((LEFT + RIGHT) / 2.0, HEIGHT - 6.0, "middle", x_label);
    svg += &draw_text(0.0, 12.0, "start", y_label);
    for (index, Series { label, class, points }) in series.iter().enumerate() {
        let format_point = |&(x, y): &(f64, f64)| {
            format!(
                "{:.1},{:.1} ",
                x_axis.project_value(x, LEFT, RIGHT),
                y_axis.project_value(y, BOTTOM, TOP)
            )
        };
        svg += &format!(
            r#"<polyline class="{class}" points="{}"/>"#,
            points.iter().map(format_point).collect::<String>()
        );
        let legend_x = RIGHT - 150.0 * (series.len() - index) as f64;
        svg += &format!(r#"<path class="{class}" d="M{legend_x} 8h24"/>"#);
        svg += &draw_text(legend_x + 30.0, 12.0, "start", label);
    }
    svg + "</svg>"
}

fn draw_text(x: f64, y: f64, anchor: &str, text: &str) -> String {
    format!(r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
}
