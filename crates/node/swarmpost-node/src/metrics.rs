//! A page for Prometheus, from values that are counted elsewhere.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;

/// The type of [`Page::into_text`].
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Names and values.
pub type Labels = Vec<(&'static str, String)>;

/// Metrics, each with its series.
#[derive(Debug, Default)]
pub struct Page(Vec<(String, Vec<(Labels, u64)>)>);

impl Page {
    /// Adds `swarmpost_NAME`, which is a counter if it ends in `_total`.
    pub fn add(&mut self, name: &str, series: impl IntoIterator<Item = (Labels, u64)>) {
        self.0.push((name.to_owned(), series.into_iter().collect()));
    }

    /// In the OpenMetrics format.
    pub fn into_text(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("swarmpost"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes any text");
        page
    }
}

impl Collector for Page {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        for (name, series) in &self.0 {
            let counted = name.strip_suffix("_total");
            let (name, kind) =
                counted.map_or((&name[..], MetricType::Gauge), |name| (name, MetricType::Counter));
            let mut metric = encoder.encode_descriptor(name, &name.replace('_', " "), None, kind)?;
            for (labels, value) in series {
                let line = metric.encode_family(labels)?;
                match counted {
                    Some(_) => ConstCounter::new(*value).encode(line)?,
                    None => ConstGauge::new(i64::try_from(*value).unwrap_or(i64::MAX)).encode(line)?,
                }
            }
        }
        Ok(())
    }
}

#[test]
fn a_series_keeps_the_name_that_it_is_given() {
    let mut page = Page::default();
    page.add("events_total", [(vec![("role", "relay".to_owned())], 7)]);
    page.add("network_degraded", [(Vec::new(), 0), (vec![("kind", "restored".to_owned())], 1)]);
    let text = page.into_text();
    assert_eq!(
        Vec::from_iter(text.lines().filter(|line| !line.starts_with('#'))),
        [
            "swarmpost_events_total{role=\"relay\"} 7",
            "swarmpost_network_degraded 0",
            "swarmpost_network_degraded{kind=\"restored\"} 1",
        ]
    );
}
