//! The people whom a `group` command is about: its arguments, and the lines of a file.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Args;
use swarmpost_client::Error;
use swarmpost_client::social::InputError;
use swarmpost_envelope::{AddressError, WrittenAddress};
use swarmpost_system::text;

use crate::exit::Exit;

/// A cell that starts as an address does, and is shorter than this, is a staff number or the like.
const ADDRESS_CHARACTERS_MIN: usize = 20;

#[derive(Args)]
pub struct People {
    /// Names or addresses
    people: Vec<String>,
    /// A file of more: a name or address on each line, or a table with one address in each row. `-` is standard input
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// For the Python package: standard input is a JSON array of the people, so that no name is taken for a comment or heading
    #[arg(long, hide = true, conflicts_with_all = ["people", "from"])]
    json_people: bool,
}

/// For each person, the line of the file that names them.
#[derive(Default)]
pub struct Lines(Vec<Option<usize>>);

impl People {
    pub fn read(self) -> anyhow::Result<(Lines, Vec<String>)> {
        if self.json_people {
            let people = serde_json::from_reader(std::io::stdin().lock())
                .map_err(|error| Exit::BadInput.because(format!("cannot read the people: {error}")))?;
            return Ok((Lines::default(), people));
        }
        let text = match &self.from {
            None => return Ok((Lines::default(), self.people)),
            Some(path) if path == "-" => {
                text::read_text_from(std::io::stdin()).context("cannot read standard input")
            }
            Some(path) => text::read_text(path),
        };
        let listed = text.and_then(|text| parse(&text)).map_err(|error| Exit::BadInput.because(error))?;
        let typed = self.people.into_iter().map(|person| (None, person));
        let (lines, people) = typed.chain(listed.into_iter().map(|(line, one)| (Some(line), one))).unzip();
        Ok((Lines(lines), people))
    }
}

impl Lines {
    /// Has an error about one of the people name their line.
    pub fn explain(&self, error: Error) -> anyhow::Error {
        match &error {
            Error::Input(InputError::InList { place, text, cause })
                if let Some(Some(line)) = self.0.get(place - 1) =>
            {
                Exit::BadInput.because(format!("line {line} of the file, \"{text}\": {cause}"))
            }
            _ => error.into(),
        }
    }
}

fn parse(text: &str) -> anyhow::Result<Vec<(usize, String)>> {
    let (mut people, mut has_address, mut headings) = (Vec::new(), false, None);
    let mut titles = Vec::new();
    for (number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        // No address holds any of these, so it does not matter which one parts the cells, or which are quoted.
        let cells = Vec::from_iter(
            line.split([',', ';', '\t', '|', '"'])
                .flat_map(|cell| cell.split("  "))
                .map(str::trim)
                .filter(|cell| !cell.is_empty()),
        );
        if cells.is_empty() || line.trim_start().starts_with("# ") {
            continue;
        }
        let person = match cells.iter().copied().filter(|cell| is_address(cell)).collect::<Vec<_>>()[..] {
            [] => {
                // A spreadsheet fills a title's row up with empty cells.
                titles.extend(line.ends_with([',', ';', '\t']).then_some(number));
                let is_headings = cells.len() > 1 && cells.iter().any(|cell| names_addresses(cell));
                headings = if is_headings { Some(number) } else { headings };
                line.trim().trim_matches('"')
            }
            [address] => {
                // Only a table's headings, and its title above them, are passed over.
                if !std::mem::replace(&mut has_address, true) && cells.len() > 1 && headings.is_some() {
                    if let Some((line, _)) = people.iter().find(|(line, _)| Some(*line) > headings) {
                        bail!("line {line} of the file has no address");
                    }
                    people.retain(|(line, _)| Some(*line) != headings && !titles.contains(line));
                }
                address
            }
            _ => bail!("line {number} of the file has several addresses; give one on each line"),
        };
        if !(people.is_empty() && person.eq_ignore_ascii_case("address")) {
            people.push((number, person.to_owned()));
        }
    }
    ensure!(!people.is_empty(), "the file names nobody");
    Ok(people)
}

fn names_addresses(heading: &str) -> bool {
    let is_usual = |word: &str| ["address", "adresse", "swarmpost"].contains(&&*word.to_lowercase());
    heading.split([' ', '_']).all(is_usual)
}

/// A mistyped one counts, so that it is reported.
fn is_address(cell: &str) -> bool {
    cell.len() >= ADDRESS_CHARACTERS_MIN
        && !matches!(cell.parse::<WrittenAddress>(), Err(AddressError::NotAnAddress))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: &str = "sp1qqqqqqqqqqqqqqqqqqqqqqqq";
    const BOB: &str = "sp1pppppppppppppppppppppppp";

    fn people(text: &str) -> Result<Vec<String>, String> {
        let parsed =
            parse(&text.replace("ANN", ANN).replace("BOB", BOB)).map_err(|error| error.to_string())?;
        Ok(parsed.into_iter().map(|(_, person)| person).collect())
    }

    #[test]
    fn lists_and_tables_give_the_same_people() {
        for text in [
            "ANN\n\n# the depot\n BOB ",
            "Address\rANN\rBOB\r",
            "Staff,,\r\nid,name,address\r\nSP1,\"Doe, Ann\",ANN\r\n,,\r\n#2,Bob,\"BOB\"\r\n",
            "ANN  you (admin)\nBOB  \n",
            "ANN;Ann\nBOB\tBob\n",
        ] {
            assert_eq!(people(text).unwrap(), [ANN, BOB], "{text}");
        }
        assert_eq!(people("Doe, Ann\nBOB").unwrap(), ["Doe, Ann", BOB]);
    }

    #[test]
    fn no_row_is_passed_over_or_guessed_at() {
        assert!(people("name,address\nAnn,\nBob,BOB").unwrap_err().contains("line 2"));
        assert!(people("name,address,manager\nAnn,ANN,BOB").unwrap_err().contains("line 2"));
        assert_eq!(people("name,address\nAnn,ANN\nBob,").unwrap(), [ANN, "Bob,"]);
        assert!(people("address\n\n").is_err());
        assert_eq!(people("Amina\nDoe, Ann\nBOB  Bob").unwrap(), ["Amina", "Doe, Ann", BOB]);
        assert_eq!(people("Patel, Bhadresh\nAnn,no address\nBob,BOB").unwrap().len(), 3);
        assert_eq!(people("Amina\nname,address\nBob,BOB").unwrap(), ["Amina", BOB]);
        assert_eq!(people("SP1,Ann,\nSP2,Bob,BOB").unwrap(), ["SP1,Ann,", BOB]);
    }
}
