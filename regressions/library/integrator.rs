//! An integrator's program on one home: it takes one library call a line, and answers each with a line.
//!
//! `integrator HOME manual|push online|offline`

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use swarmpost_client::{
    Address, Client, Draft, Event, Home, Identity, Message, Options, Receive, Row, State,
};
use tokio::io::{AsyncBufReadExt, BufReader};

type Answer = Result<String, Box<dyn Error>>;
type Heard = Arc<Mutex<Vec<(Row, State)>>>;

/// Bytes that do not compress.
fn noise(bytes: usize, seed: u64) -> Vec<u8> {
    let mut data = vec![0; bytes];
    rand::rngs::StdRng::seed_from_u64(seed).fill_bytes(&mut data);
    data
}

fn station(number: u64) -> Identity {
    Identity::from_seed(noise(32, number).try_into().expect("32 bytes"))
}

fn report(bytes: &str, seed: &str) -> Result<Message, Box<dyn Error>> {
    let file = Message::file("report.bin", noise(bytes.parse()?, seed.parse()?));
    Ok(Message { text: format!("report {seed}"), ..file })
}

async fn timed(seconds: &str, call: impl Future<Output = swarmpost_client::Result<()>>) -> Answer {
    let start = Instant::now();
    let outcome = match tokio::time::timeout(Duration::from_secs_f64(seconds.parse()?), call).await {
        Ok(result) => result.map(|()| "done")?,
        Err(_) => "timeout",
    };
    Ok(format!("{outcome} {:.3}", start.elapsed().as_secs_f64()))
}

async fn act(client: &Client, heard: &Heard, words: &[&str]) -> Answer {
    let person =
        |text: &str| -> swarmpost_client::Result<Address> { client.read(|tx| tx.resolve_person(text)) };
    Ok(match *words {
        ["online", is] => (client.set_online(is == "yes"), "ok").1.into(),
        ["text", to, text] => client.send(&Draft::to(person(to)?, Message::text(text)))?.to_string(),
        ["post", to, text] => {
            client.write(|tx| tx.post(&tx.resolve(to)?, Message::text(text), None))?.to_string()
        }
        ["file", to, bytes, seed, kind] => {
            let message = Message { urgent: kind == "urgent", ..report(bytes, seed)? };
            client.send(&Draft::to(person(to)?, message))?.to_string()
        }
        ["labelled", to, label, bytes, seed, transaction] => {
            let (to, message) = (person(to)?, report(bytes, seed)?.with_label(label));
            let id = match transaction {
                "read" => client.read(|tx| tx.labelled_id(&to.0, label, &message))?,
                _ => client.write(|tx| tx.labelled_id(&to.0, label, &message))?,
            };
            client.send(&Draft::to(to, message).with_id(id))?.to_string()
        }
        ["labelled_file", to, label, path, packing] => {
            let (to, message) =
                (person(to)?, Message::file("stock.csv", std::fs::read(path)?).with_label(label));
            let row = client.write(|tx| {
                let id = tx.labelled_id(&to.0, label, &message)?;
                let draft = Draft::to(to, message).with_id(id);
                tx.queue(&if packing == "uncompressed" { draft.uncompressed() } else { draft })
            });
            row?.to_string()
        }
        ["letter", to, label, text, data, packing] => {
            let (to, text, data) = (person(to)?, std::fs::read_to_string(text)?, std::fs::read(data)?);
            let file = if data.is_empty() { Message::default() } else { Message::file("file.bin", data) };
            let message = Message { text, ..file }.with_label(label);
            let id = client.read(|tx| tx.labelled_id(&to.0, label, &message))?;
            client
                .send(&Draft { compress: packing == "compressed", ..Draft::to(to, message).with_id(id) })?
                .to_string()
        }
        ["parts", row] => {
            let entry = client.read(|tx| tx.entry(Row(row.parse().unwrap_or(0))))?;
            format!("{} {}", entry.parts_done, entry.parts)
        }
        // So many reports, each to a new person, or all to one.
        ["batch", to, count, bytes] => {
            let (one, bytes) = (if to == "new" { None } else { Some(person(to)?) }, bytes.parse()?);
            let (count, start) = (count.parse::<u64>()?, Instant::now());
            client.write(|tx| {
                (0..count).try_for_each(|number| {
                    let to = one.unwrap_or_else(|| Identity::generate(&mut rand::rng()).address());
                    let message = Message { text: format!("report {number}"), ..Message::default() };
                    let message = match bytes {
                        0 => message,
                        _ => Message {
                            text: message.text,
                            ..Message::file("report.bin", noise(bytes, number))
                        },
                    };
                    tx.queue(&Draft::to(to, message).uncompressed()).map(drop)
                })
            })?;
            format!("{:.1}", start.elapsed().as_secs_f64())
        }
        // A gateway reads the mailboxes of so many other identities, and anybody may write to each of them.
        ["read_for", count] => {
            let count = count.parse()?;
            client
                .write(|tx| (0..count).try_for_each(|number| tx.start_reading(&station(number))))
                .map(|()| "ok")?
                .into()
        }
        ["text_each", count, text] => {
            let (count, to) =
                (count.parse()?, |number| Draft::to(station(number).address(), Message::text(text)));
            client
                .write(|tx| (0..count).try_for_each(|number| tx.queue(&to(number)).map(drop)))
                .map(|()| "ok")?
                .into()
        }
        // So many more clients of this worker, which have fetched nothing, call `drop_fetched` over and over.
        ["keep_dropping", count, seconds] => {
            let (invite, limit) = (client.read(|tx| tx.invite())?, Duration::from_secs(seconds.parse()?));
            for _ in 0..count.parse::<u32>()? {
                let other = Client::in_memory(client.identity().clone(), &invite, Options::default())?;
                tokio::spawn(tokio::time::timeout(limit, async move {
                    while other.drop_fetched().await.is_ok() {}
                }));
            }
            "ok".into()
        }
        ["flush", seconds] => timed(seconds, client.flush()).await?,
        ["fetch", seconds] => timed(seconds, client.fetch()).await?,
        ["sync", seconds] => timed(seconds, client.sync()).await?,
        ["connected", seconds] => timed(seconds, async { client.connected().await.map(drop) }).await?,
        ["wait", row, seconds] => {
            format!(
                "{:?}",
                client.wait_saved(Row(row.parse()?), Duration::from_secs_f64(seconds.parse()?)).await?
            )
        }
        ["state", row] => format!("{:?}", client.read(|tx| tx.entry(Row(row.parse().unwrap_or(0))))?.state),
        ["cancel", row] => client.write(|tx| tx.cancel(Row(row.parse().unwrap_or(0))))?.to_string(),
        ["outcomes", row] => {
            let (row, heard) = (Row(row.parse()?), heard.lock().unwrap());
            format!("{:?}", Vec::from_iter(heard.iter().filter(|(of, _)| *of == row).map(|(_, state)| state)))
        }
        // Takes what is new, as docs/reference/library.md says.
        ["take"] => client.write(|tx| {
            let new = tx.new_messages(100_000)?;
            new.iter().try_for_each(|entry| tx.mark_shown(entry.row).map(drop))?;
            Ok::<_, swarmpost_client::Error>(
                Vec::from_iter(new.iter().map(|entry| &*entry.message.text)).join("|"),
            )
        })?,
        ["take_lines"] => serde_json::to_string(&client.write(|tx| {
            let new = tx.new_messages(100_000)?.into_iter();
            new.map(|entry| tx.mark_shown(entry.row).and_then(|_| tx.line(entry)))
                .collect::<Result<Vec<_>, _>>()
        })?)?,
        ["missing", from] => {
            person(from).and_then(|from| client.read(|tx| tx.missing_from(&from)))?.to_string()
        }
        ["counts"] => {
            let all = client.read(|tx| tx.summary())?;
            let used = all.usage.sent_bytes + all.usage.received_bytes;
            format!(
                "outbox={} refused={} unknown={} new={} held={} losses={} used={used}",
                all.outbox, all.refused, all.unknown, all.new, all.held, all.losses
            )
        }
        ["conversations"] => {
            let all = client.read(|tx| tx.conversations())?;
            format!("listed={} requests={}", all.len(), all.iter().filter(|one| one.request).count())
        }
        ["group", name] => client.write(|tx| tx.create_group(name)).map(|_| "ok")?.into(),
        ["add", group, member] => client
            .write(|tx| tx.add_members(&tx.resolve(group)?, &[tx.resolve_person(member)?]))
            .map(|()| "ok")?
            .into(),
        ["owed"] => {
            Vec::from_iter(client.read(|tx| tx.owed(None))?.into_iter().map(|owed| owed.text)).join("|")
        }
        _ => return Err("no such call".into()),
    })
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [home, receive, online] = &arguments[..] else {
        return Err("usage: HOME manual|push online|offline".into());
    };
    let heard = Heard::default();
    let hearing = heard.clone();
    let options = Options {
        receive: if receive == "push" { Receive::Push } else { Receive::Manual },
        online: online == "online",
        observer: Some(Arc::new(move |event| {
            if let Event::Outcome { row, state, .. } = event {
                hearing.lock().unwrap().push((*row, state.clone()));
            }
        })),
        ..Options::default()
    };
    let client = Client::open(&Home::unlock(home, None)?, options)?;
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match act(&client, &heard, &Vec::from_iter(line.split_whitespace())).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => println!("error: {error}"),
        }
    }
    client.close().await;
    Ok(())
}
