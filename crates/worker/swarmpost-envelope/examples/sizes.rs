//! What a corpus's texts, reports and photos cost once sealed: `cargo run --release -p swarmpost-envelope --example sizes CORPUS`.

use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, env, error::Error, fs, time::Instant};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use swarmpost_base::{MessageId, Random, WallTime};
use swarmpost_envelope::{Content, Destination, Identity, Message, Packed, Sketch, Stamp, seal_head};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let corpus = PathBuf::from(env::args_os().nth(1).ok_or("name a corpus")?);
    let random = &mut Random::seed_from_u64(1);
    println!(
        "texts: mean stored bytes, and bits that the size shows, for 40 to 400 bytes and for single lines"
    );
    for (name, file) in files(&corpus.join("texts"))? {
        let lines = Vec::from_iter(str::from_utf8(&file)?.lines());
        print!("{name:12}");
        for is_joined in [true, false] {
            let sizes = (0..2000).map(|_| {
                let (mut text, bytes) =
                    (lines.choose(random).unwrap_or(&"").to_string(), random.random_range(40..=400));
                while is_joined && text.len() < bytes {
                    text.extend([" ", lines.choose(random).unwrap_or(&"")]);
                }
                text.truncate(text.floor_char_boundary(if is_joined { bytes } else { usize::MAX }));
                Ok(stored_bytes(&Message::text(text))?[0])
            });
            let sizes = sizes.collect::<Result<Vec<_>>>()?;
            print!(" {:4} {:.2}", sizes.iter().sum::<usize>() / sizes.len(), entropy(&sizes));
        }
        println!();
    }
    println!("files: bytes; stored head, parts and sketch; milliseconds. Then the same as a photo");
    for (name, file) in [files(&corpus.join("reports"))?, files(&corpus.join("photos"))?].concat() {
        let start = Instant::now();
        let stored = stored_bytes(&Message::file(&name, file.clone()))?;
        print!("{name:24} {:8} {stored:?} {}", file.len(), start.elapsed().as_millis());
        let start = Instant::now();
        if let Ok(photo) = Message::photo(&name, &file) {
            print!("  {} {:?} {}", photo.data.len(), stored_bytes(&photo)?, start.elapsed().as_millis());
        }
        println!();
    }
    Ok(())
}

/// Of its head, its parts, and any sketch among those.
fn stored_bytes(message: &Message) -> Result<[usize; 3]> {
    let (sender, id) = (Identity::from_seed([1; 32]), MessageId([2; 16]));
    let stamp = Stamp { sequence: 20, written_at: WallTime(1_800_000_000_000), ..Stamp::default() };
    let (content, parts) = Packed::new(message)?.seal_parts(&sender, &sender.address().0, id);
    let head = seal_head(&sender, &Destination::Person(sender.address()), id, stamp, &content)?;
    let sketch = match content {
        Content::Chat { manifest: Some(manifest), preview: Some(preview), .. } => {
            Sketch::announced(manifest, &preview).and_then(|sketch| sketch.open(&parts[0]))
        }
        _ => None,
    };
    Ok([head.body.len(), parts.iter().map(|part| part.len()).sum(), sketch.map_or(0, |sketch| sketch.len())])
}

fn entropy(sizes: &[usize]) -> f64 {
    let mut shares = BTreeMap::<usize, f64>::new();
    sizes.iter().for_each(|size| *shares.entry(*size).or_default() += 1.0 / sizes.len() as f64);
    shares.values().map(|share| -share * share.log2()).sum()
}

fn files(folder: &Path) -> Result<Vec<(String, Vec<u8>)>> {
    let read =
        |entry: fs::DirEntry| Ok((entry.file_name().to_string_lossy().into_owned(), fs::read(entry.path())?));
    let mut files = fs::read_dir(folder)?.map(|entry| read(entry?)).collect::<Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}
