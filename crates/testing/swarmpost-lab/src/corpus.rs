//! Message bodies: random bytes, or real texts, reports and photos from a folder.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use swarmpost_base::{MessageId, Random};
use swarmpost_envelope::{Content as Said, Identity, Message, Packed};
use swarmpost_node::files::read_text;

use crate::{
    plan::PlannedSend,
    scenario::{Body, Scenario, Size},
};

/// Only what a scenario needs of a corpus.
#[derive(Default)]
pub struct Corpus {
    /// The lines of each language.
    texts: Vec<Vec<String>>,
    reports: Vec<CorpusFile>,
    photos: Vec<CorpusFile>,
    /// By whether it goes as a photo, and its name.
    prepared: HashMap<(bool, String), Packed>,
}

#[derive(Debug, PartialEq)]
pub struct CorpusFile {
    pub name: String,
    pub data: Bytes,
}

/// What a worker hands to its client.
#[derive(Debug, PartialEq)]
enum Content<'a> {
    Random(Vec<u8>),
    Text(String),
    File(&'a CorpusFile),
    Photo(&'a CorpusFile),
}

impl Corpus {
    /// Fails unless every body that `scenario` names can be made.
    pub fn load(folder: Option<&Path>, scenario: &Scenario) -> Result<Self> {
        let mut corpus = Self::default();
        for (body, size) in scenario.contents().filter(|&(body, _)| body != Body::Random) {
            let folder = folder.with_context(|| {
                format!("a `body` of \"{body}\" needs `corpus` in [traffic], or --corpus")
            })?;
            match body {
                Body::Text if corpus.texts.is_empty() => corpus.texts = read_texts(&folder.join("texts"))?,
                Body::Report if corpus.reports.is_empty() => {
                    corpus.reports = read_files(&folder.join("reports"))?
                }
                Body::Photo | Body::Original if corpus.photos.is_empty() => {
                    corpus.photos = read_files(&folder.join("photos"))?;
                }
                _ => {}
            }
            ensure!(
                body == Body::Text || !corpus.files(body, size).is_empty(),
                "{} has no {body} of {} to {} bytes",
                folder.display(),
                size.low,
                size.high
            );
        }
        Ok(corpus)
    }

    /// Packs each file that `scenario` may send, and checks that it unpacks. A device does that for every message, but
    /// here thousands share a few cores.
    pub fn prepare(mut self, scenario: &Scenario) -> Result<Self> {
        let mut prepared = HashMap::new();
        for (body, size) in scenario.contents().filter(|(body, _)| !matches!(body, Body::Random | Body::Text))
        {
            for CorpusFile { name, data } in self.files(body, size) {
                let message = match body {
                    Body::Photo => {
                        Message::photo(name, data).with_context(|| format!("cannot scale {name}"))?
                    }
                    _ => Message::file(name, data.clone()),
                };
                let packed = Packed::new(&message)?;
                ensure!(as_received(&packed)? == message, "{name} does not unpack to what was sent");
                prepared.insert((body == Body::Photo, name.clone()), packed);
            }
        }
        self.prepared = prepared;
        Ok(self)
    }

    /// The size of what a worker hands over, and the message that its client makes of it.
    pub fn message(&self, send: &PlannedSend, writer: &str) -> Result<(usize, Packed)> {
        Ok(match self.content(send, writer) {
            Content::Random(bytes) => {
                let message = Message { data: bytes.into(), urgent: send.is_urgent, ..Message::default() };
                (message.data.len(), Packed::new(&message)?)
            }
            Content::Text(text) => {
                (text.len(), Packed::new(&Message { urgent: send.is_urgent, ..Message::text(text) })?)
            }
            Content::File(file) | Content::Photo(file) => {
                (file.data.len(), self.prepared[&(send.body == Body::Photo, file.name.clone())].clone())
            }
        })
    }

    /// What `send` holds. `writer` names its sender, who keeps to one language.
    fn content(&self, send: &PlannedSend, writer: &str) -> Content<'_> {
        let seeded = |bytes: &[u8]| Random::from_seed(blake3::hash(bytes).into());
        let random = &mut seeded(&send.tag);
        let mut file =
            || *self.files(send.body, send.size).choose(random).expect("loading checked that there is one");
        match send.body {
            Body::Report | Body::Original => Content::File(file()),
            Body::Photo => Content::Photo(file()),
            Body::Random => {
                let mut bytes = vec![0; send.bytes];
                random.fill_bytes(&mut bytes);
                Content::Random(bytes)
            }
            Body::Text => {
                let lines = self.texts.choose(&mut seeded(writer.as_bytes())).expect("there is a language");
                let mut text = String::new();
                while text.len() < send.bytes {
                    text.extend([lines.choose(random).expect("a language has lines"), " "]);
                }
                text.truncate(text.floor_char_boundary(send.bytes));
                Content::Text(text)
            }
        }
    }

    fn files(&self, body: Body, size: Size) -> Vec<&CorpusFile> {
        let all = if body == Body::Report { &self.reports } else { &self.photos };
        all.iter().filter(|file| (size.low..=size.high).contains(&file.data.len())).collect()
    }
}

fn as_received(packed: &Packed) -> Result<Message> {
    let sender = Identity::from_seed([1; 32]);
    let (said, parts) = packed.seal_parts(&sender, &sender.address().0, MessageId([0; 16]));
    let Said::Chat { mut message, manifest, .. } = said else { unreachable!("a message is a chat") };
    if let Some(manifest) = manifest {
        let opened = (0..).zip(&parts).map(|(index, part)| manifest.open_part(index, part));
        manifest.complete(&mut message, opened.collect::<Result<Vec<_>, _>>()?.concat().into())?;
    }
    Ok(message)
}

fn read_texts(folder: &Path) -> Result<Vec<Vec<String>>> {
    let mut texts = Vec::new();
    for path in list(folder)? {
        let text = read_text(&path)?;
        let lines = Vec::from_iter(text.lines().filter(|line| !line.trim().is_empty()).map(str::to_owned));
        texts.extend((!lines.is_empty()).then_some(lines));
    }
    ensure!(!texts.is_empty(), "{} has no text", folder.display());
    Ok(texts)
}

fn read_files(folder: &Path) -> Result<Vec<CorpusFile>> {
    let read = |path: PathBuf| {
        let data = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?.into();
        Ok(CorpusFile { name: path.file_name().unwrap_or_default().to_string_lossy().into_owned(), data })
    };
    list(folder)?.into_iter().map(read).collect()
}

/// Sorted, so that a seed picks the same files everywhere.
fn list(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).and_then(|entries| entries.collect::<Result<Vec<_>, _>>());
    let mut entries = entries.with_context(|| format!("cannot read {}", folder.display()))?;
    entries.retain(|entry| entry.path().is_file() && !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(fs::DirEntry::file_name);
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Plan;

    fn load(sizes: &str) -> Result<(Corpus, Vec<PlannedSend>)> {
        let folder = tempfile::tempdir()?;
        for (name, text) in [
            ("texts/a.txt", "ééé\r\n\r\néé"),
            ("texts/b.txt", "bbb"),
            ("reports/s", "s"),
            ("reports/l", "long"),
        ] {
            swarmpost_node::files::write_text(&folder.path().join(name), text)?;
        }
        let scenario = Scenario::parse(&format!(
            "name = 'a'\nduration = '10s'\nfleet = {{ nodes = 20 }}\ntraffic = {{ sizes = [{sizes}] }}
             workers = [{{ name = 'w', count = 1, sends_per_second = 10 }}]"
        ))?;
        Ok((Corpus::load(Some(folder.path()), &scenario)?, Plan::new(scenario).sends(0)))
    }

    #[test]
    fn a_text_is_cut_at_a_character_and_its_writer_keeps_to_one_language() {
        let (corpus, sends) = load("{ bytes = '40..400', body = 'text' }").unwrap();
        let is_first_language = |send: &PlannedSend, writer: &str| {
            let Content::Text(text) = corpus.content(send, writer) else { panic!("it is no text") };
            assert!(
                (send.bytes - 1..=send.bytes).contains(&text.len())
                    && text.contains('é') != text.contains('b')
            );
            text.contains('é')
        };
        assert!(sends.iter().all(|send| is_first_language(send, "w1") == is_first_language(&sends[0], "w1")));
        let first_language_writers =
            (0..40).filter(|writer| is_first_language(&sends[0], &format!("w{writer}")));
        assert!((1..40).contains(&first_language_writers.count()));
    }

    #[test]
    fn random_bodies_are_urgent_as_asked_and_files_cannot_be() {
        let (corpus, sends) = load("{ bytes = '40..400', urgent = 0.5 }").unwrap();
        let is_urgent = |send: &&PlannedSend| corpus.message(send, "w").unwrap().1.message().urgent;
        assert!((30..70).contains(&(100 * sends.iter().filter(is_urgent).count() / sends.len())));
        let refusal = load("{ bytes = '2..9', body = 'report', urgent = 0.5 }").err().unwrap();
        assert!(format!("{refusal:#}").contains("a report cannot be `urgent`"));
    }

    #[test]
    fn a_file_is_one_within_the_range_and_a_range_with_none_is_an_error() {
        let (corpus, sends) = load("{ bytes = '2..9', body = 'report' }").unwrap();
        let long = CorpusFile { name: "l".into(), data: "long".into() };
        assert!(sends.iter().all(|send| corpus.content(send, "w1") == Content::File(&long)));
        let error = load("{ bytes = '5..9', body = 'report' }").err().unwrap().to_string();
        assert!(error.ends_with("has no report of 5 to 9 bytes"), "{error}");
    }
}
