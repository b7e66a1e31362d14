//! A picture of the wait over one run.

use std::path::Path;

use keyturn::failure::Result;
use keyturn::load::{Timed, nearest_rank};
use keyturn_chain::Era;
use plotters::prelude::*;
use rayon::iter::ParallelIterator;
use rayon::slice::ParallelSlice;

use super::record::Seen;
use super::verdict::first_receipts;
use super::waves::Wave;

const WINDOW_S: f64 = 2.0;

/// Writes an SVG of the median and p99 wait in each two seconds, with activations and waves.
/// `rows` are in order of due time.
pub fn draw(path: &Path, rows: &[Seen], eras: &[Era], waves: &[Wave]) -> Result<()> {
    let window = |row: &Seen| (row.timing().due_ms / 1e3 / WINDOW_S).floor();
    let line = |percent| -> Vec<_> {
        let point = |rows: &[Seen]| {
            let mut waits = Vec::from_iter(rows.iter().map(Seen::wait_ms));
            Some(((window(&rows[0]) + 0.5) * WINDOW_S, nearest_rank(&mut waits, percent)?))
        };
        rows.par_chunk_by(|a, b| window(a) == window(b)).filter_map(point).collect()
    };
    let (median, p99) = (line(50), line(99));
    let top = p99.iter().map(|&(_, wait)| wait * 1.15).fold(1300.0, f64::max);
    let end = p99.last().map_or(WINDOW_S, |&(at, _)| at + WINDOW_S / 2.0);

    let area = SVGBackend::new(path, (1000, 400)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area);
    chart.margin(12).x_label_area_size(40).y_label_area_size(60);
    let mut chart = chart.build_cartesian_2d(0.0..end, 0.0..top)?;
    let (font, whole) = (("sans-serif", 14), |value: &f64| format!("{value:.0}"));
    let mut mesh = chart.configure_mesh();
    mesh.disable_x_mesh().max_light_lines(0).label_style(font);
    mesh.x_label_formatter(&whole).y_label_formatter(&whole);
    mesh.x_desc("seconds (shaded: a wave is down)")
        .y_desc("wait for a verified receipt, ms")
        .draw()?;
    for Wave { kind, down_s, started_s, .. } in waves {
        let shade = Rectangle::new([(*down_s, 0.0), (*started_s, top)], BLACK.mix(0.07).filled());
        let word = kind.split(' ').next().unwrap_or_default().to_owned();
        chart.draw_series([shade])?;
        chart.draw_series([Text::new(word, (*down_s, top * 0.06), font)])?;
    }
    let firsts = first_receipts(rows);
    for era in eras.iter().skip(1) {
        let Some((_, at_ms)) = firsts.range(era.from_height..).next() else { continue };
        let at = at_ms / 1e3;
        chart.draw_series(LineSeries::new([(at, 0.0), (at, top)], BLACK))?;
        chart.draw_series([Text::new(
            format!(" {}", era.suite),
            (at + end / 200.0, top * 0.98),
            font,
        )])?;
    }
    for (name, points, colour) in [("p99", p99, RED), ("median", median, BLUE)] {
        let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour);
        chart.draw_series(LineSeries::new(points, colour))?.label(name).legend(key);
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(font)
        .draw()?;
    Ok(area.present()?)
}
