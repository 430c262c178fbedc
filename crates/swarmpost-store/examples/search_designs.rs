//! Times three ways to search sealed rows: `search_designs FOLDER MESSAGES`. Texts are 30 words of a Zipf-like 50,000.

use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use swarmpost_base::Random;
use swarmpost_store::{Database, Result, Transaction, Vault};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK: i64 = 256;
const FILTER_BITS: u64 = 8 * 4096;
const HITS: usize = 50;

fn bits(word: &str) -> [usize; 5] {
    let hash = xxh3_64(word.as_bytes());
    [0, 12, 24, 36, 48].map(|shift| ((hash >> shift) % FILTER_BITS) as usize)
}

/// Stands in for a keyed hash.
fn blind(word: &str) -> String {
    format!("{:08x}", xxh3_64(word.as_bytes()) as u32)
}

fn scan(tx: &Transaction, block: i64, word: &str) -> Result<usize> {
    let texts = tx.rows(
        "SELECT sealed FROM texts WHERE row >= ?1 * 256 AND row < ?1 * 256 + 256",
        [block],
        |found| tx.unseal::<String>(found.get(0)?),
    )?;
    Ok(texts.iter().filter(|text| text.split(' ').any(|one| one == word)).count())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let (blocks, mut random) =
        (arguments[2].parse::<i64>().expect("a count") / BLOCK, Random::seed_from_u64(1));
    let database = Database::new(
        Connection::open(format!("{}/search.db", arguments[1]))?,
        Vault::new(&[1; 32]),
        &mut random,
    )?;
    let tx = database.write()?;
    tx.sql().execute_batch(
        "CREATE TABLE texts (row INTEGER PRIMARY KEY, sealed); CREATE TABLE filters (block INTEGER PRIMARY KEY, sealed);
         CREATE VIRTUAL TABLE blind USING fts5(words, content = '', detail = none, columnsize = 0)",
    )?;
    for block in 0..blocks {
        let mut filter = vec![0u8; FILTER_BITS as usize / 8];
        for row in block * BLOCK..(block + 1) * BLOCK {
            let mut words: Vec<_> =
                (0..30).map(|_| format!("w{}", 50_000f64.powf(random.random()) as u32)).collect();
            words.extend((row == 7).then(|| "mined".to_owned()));
            words.iter().flat_map(|word| bits(word)).for_each(|bit| filter[bit / 8] |= 1 << (bit % 8));
            tx.execute("INSERT INTO texts VALUES (?, ?)", (row, tx.seal(&words.join(" "))))?;
            let blinded: Vec<_> = words.iter().map(|word| blind(word)).collect();
            tx.execute("INSERT INTO blind (rowid, words) VALUES (?, ?)", (row, blinded.join(" ")))?;
        }
        tx.execute("INSERT INTO filters VALUES (?, ?)", (block, tx.seal(&bytes::Bytes::from(filter))))?;
    }
    for (table, column) in [("texts", "sealed"), ("filters", "sealed"), ("blind_data", "block")] {
        println!(
            "{table}: {:.0} MB",
            tx.value::<f64>(&format!("SELECT total(length({column})) / 1e6 FROM {table}"), [])?
        );
    }
    tx.commit()?;

    let tx = database.read()?;
    for word in ["w20", "w20000", "mined"] {
        for design in ["scan", "filters", "blind"] {
            let (started, mut hits) = (Instant::now(), 0);
            if design == "blind" {
                hits = tx
                    .column::<i64>("SELECT rowid FROM blind(?) ORDER BY rowid DESC LIMIT 50", [blind(word)])?
                    .len();
            }
            for block in (0..blocks).rev().filter(|_| design != "blind") {
                let may_hold = design == "scan" || {
                    let filter: bytes::Bytes =
                        tx.unseal(tx.value("SELECT sealed FROM filters WHERE block = ?", [block])?)?;
                    bits(word).iter().all(|bit| filter[bit / 8] >> (bit % 8) & 1 == 1)
                };
                hits += if may_hold { scan(&tx, block, word)? } else { 0 };
                if hits >= HITS {
                    break;
                }
            }
            println!("{word}, {design}: {} hits in {:.1?}", hits.min(HITS), started.elapsed());
        }
    }
    Ok(())
}
