//! The one feed of a device's news. It is only ever appended to, so any number of readers each get all of it.
//!
//! News enters it when a reader first asks, in the order in which it is best read: a file before the texts that overtook it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::{fmt, str::FromStr};

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::MessageId;
use swarmpost_mail::social::{GroupEvent, InputError, Line, Membership, parse_key};
use swarmpost_mail::{Entry, Error, Result, Row, State, Tx};
use swarmpost_store::{Fed, Subject};

use crate::requests::ANSWER_TEXT_BYTES;

/// The cursor before which no mail is new. Callers' readers have a prefix, so that none can have this name.
const NEW: &str = "new";

/// Names one entry of one device's feed, for good. As text it is short, and safe in a file name.
///
/// One that was read [after another](Cursor::After) also names its reader, so two readers' tokens for one entry differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Token {
    place: i64,
    tag: u32,
    reader: Option<u32>,
}

/// What news is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// [`News::Message`].
    Mail,
    /// Mail that never reached the device, or never left it.
    Warnings,
    /// [`News::Group`].
    Groups,
}

/// Where to read from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Cursor {
    /// Just after this entry. It says that the reader has taken all mail so far, which timers may then erase.
    After(Token),
    /// For a reader that has begun so, and reads on without knowing what has been taken since.
    Ahead {
        /// Where it began.
        taken: Token,
        /// The last entry that it has read.
        read: Token,
    },
    /// Where the reader of this name has got to.
    Reader(String),
    /// Only the mail that no [`Mark`] has been given for, by any reader.
    New,
}

/// One piece of news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// A message has come. If it is not [`Mark::is_whole`], it comes again when its file does.
    Message(Box<Line>, Mark),
    /// So many messages expired before they were fetched.
    Expired(u64),
    /// Another device dropped so many before this one fetched them.
    Dropped(u64),
    /// So many need a later release.
    Unopened(u64),
    /// A swarm that holds the worker's mail has given some up.
    Loss,
    /// A message of this device's will never be sent.
    Failed(Row),
    /// Something has happened in a group.
    Group {
        /// What.
        event: Box<GroupEvent>,
        /// Whether the worker has been removed from that group.
        is_removed: bool,
    },
}

/// Some of the feed. It has no news only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// Oldest first. What has been deleted or overtaken by later news is left out.
    pub news: Vec<(Token, News)>,
    /// Where the next page begins.
    pub end: Token,
    /// What [`crate::requests::IsCheckingSenders`] gave at the moment when this page of mail was read.
    pub is_checking_senders: bool,
}

/// Says that a message has been handed on, and in what state. It is stored in a home's `printing.lock`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    row: Row,
    id: MessageId,
    is_whole: bool,
    is_lost: bool,
}

impl Token {
    /// Before the first entry.
    pub const START: Self = Self { place: 0, tag: 0, reader: None };

    /// The same entry, for the reader of a `page`.
    pub fn for_reader_of(self, page: &Page) -> Self {
        Self { reader: page.end.reader, ..self }
    }

    /// Fails unless this feed gave it out.
    pub(crate) fn place(self, tx: &Tx) -> Result<i64> {
        if Self::at(tx, self.place)? == (Self { reader: None, ..self }) {
            Ok(self.place)
        } else {
            Err(InputError::ForeignToken.into())
        }
    }

    fn at(tx: &Tx, place: i64) -> Result<Self> {
        Ok(tx.tables().feed().tag(place)?.map_or(Self::START, |tag| Self { place, tag, reader: None }))
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::START {
            return f.write_str("start");
        }
        write!(f, "{}-{:08x}", self.place, self.tag)?;
        self.reader.map_or(Ok(()), |reader| write!(f, "-{reader:08x}"))
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(place, rest): (&str, &str)| {
            let mut numbers = rest.splitn(2, '-').map(|digits| u32::from_str_radix(digits, 16));
            let (tag, reader) = (numbers.next()?.ok()?, numbers.next().transpose().ok()?);
            Some(Self { place: place.parse().ok()?, tag, reader })
        };
        match text.trim() {
            "start" => Ok(Self::START),
            text => text
                .split_once('-')
                .and_then(parse)
                .ok_or("give the `token` of a printed message, or `start`"),
        }
    }
}

impl From<Token> for String {
    fn from(token: Token) -> Self {
        token.to_string()
    }
}

impl TryFrom<String> for Token {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl Topic {
    fn kinds(self) -> RangeInclusive<u8> {
        match self {
            Self::Mail => 0..=15,
            Self::Warnings => 16..=31,
            Self::Groups => 32..=47,
        }
    }
}

impl Mark {
    /// Whether all of the message had come.
    pub fn is_whole(self) -> bool {
        self.is_whole
    }

    fn of(entry: &Entry) -> Self {
        let (is_whole, is_lost) = (entry.state == State::Delivered, entry.state == State::Lost);
        Self { row: entry.row, id: entry.id, is_whole, is_lost }
    }

    /// Puts it in the store, unless that has been replaced since.
    pub(crate) fn store(self, tx: &Tx) -> Result<()> {
        if tx.tables().messages().id(self.row)? != Some(self.id) {
            return Ok(());
        }
        match self.is_whole {
            true => tx.mark_shown(self.row).map(drop),
            false => {
                tx.tables().messages().note(self.row, self.is_lost)?;
                tx.note_text_shown(self.row)
            }
        }
    }

    fn is_stored(self, tx: &Tx) -> Result<bool> {
        Ok(match self.is_whole {
            true => tx.tables().messages().get(self.row)?.is_none_or(|listed| !listed.new),
            false => tx.tables().feed().is_noted(self.row, self.is_lost)?,
        })
    }
}

pub(crate) fn reader(name: &str) -> String {
    format!("reader {name}")
}

/// Has timers wait for the reader of mail who is at this cursor. A new one is given a name there.
pub(crate) fn note_reader(tx: &Tx, cursor: &mut Cursor) -> Result<()> {
    let name_in = |token: &Token| format!("token {:08x}", token.reader.unwrap_or_default());
    match cursor {
        Cursor::After(token) => {
            let place = token.place(tx)?;
            // Whoever is behind the reader of their token has borrowed it.
            if token.reader.is_none() || tx.place_of_reader(&name_in(token))? > Some(place) {
                token.reader = Some(tx.random(RngExt::random));
            }
            tx.note_reader(&name_in(token), place)
        }
        Cursor::Ahead { taken, read } => tx.note_reader(&name_in(read), taken.place(tx)?),
        Cursor::Reader(name) => tx.note_reader(name, tx.tables().feed().cursor(&reader(name))?),
        Cursor::New => Ok(()),
    }
}

/// Appends what has happened since the last call.
pub(crate) fn gather(tx: &Tx, topic: Topic) -> Result<()> {
    let feed = tx.tables().feed();
    match topic {
        Topic::Mail => gather_mail(tx)?,
        Topic::Warnings => {
            let missed = tx.take_missed()?;
            let counts = [missed.expired, missed.dropped, missed.unopened, missed.losses];
            let subjects = [Subject::Expired, Subject::Dropped, Subject::Unopened, Subject::Loss];
            for (subject, count) in subjects.into_iter().zip(counts).filter(|(_, count)| *count > 0) {
                feed.add(subject, Row(0), count as i64)?;
            }
            tx.take_failures()?.into_iter().try_for_each(|row| feed.add(Subject::Failure, row, 0))?;
        }
        Topic::Groups => tx
            .take_group_events()?
            .iter()
            .try_for_each(|event| feed.add(Subject::GroupEvent, Row(0), event.number))?,
    }
    Ok(())
}

fn gather_mail(tx: &Tx) -> Result<()> {
    let (tables, feed) = (tx.tables(), tx.tables().feed());
    let mut files = BTreeSet::new();
    for row in tables.messages().unnoted(u32::MAX)? {
        files.insert((
            row,
            if tables.files().download(row)?.is_some() { Subject::HeldFile } else { Subject::LostFile },
        ));
    }
    let (from, kinds) = (feed.cursor(NEW)?, Subject::HeldFile as u8..=Subject::LostFile as u8);
    let mut first_new = feed.first_new(from)?.unwrap_or(feed.end()? + 1);
    for fed in feed.after(from, kinds, false, u32::MAX)? {
        if files.remove(&(fed.row, fed.subject)) {
            first_new = first_new.min(fed.place);
        }
    }
    feed.advance(NEW, first_new - 1)?;
    files.extend(tx.devices().left_without_files()?.into_iter().map(|row| (row, Subject::LostFile)));

    let whole = feed.take_deliveries()?.into_iter().map(|(row, delivery)| (row, Subject::Message, delivery));
    let mut all = Vec::from_iter(whole.chain(files.into_iter().map(|(row, subject)| (row, subject, 0))));
    all.sort();
    Ok(all.into_iter().try_for_each(|(row, subject, number)| feed.add(subject, row, number))?)
}

pub(crate) fn read(tx: &Tx, topic: Topic, cursor: &Cursor, limit: u32) -> Result<Page> {
    let (feed, only_new) = (tx.tables().feed(), matches!(cursor, Cursor::New));
    let (mut place, reader) = match cursor {
        Cursor::After(token) | Cursor::Ahead { read: token, .. } => (token.place(tx)?, token.reader),
        Cursor::Reader(name) => (feed.cursor(&reader(name))?, None),
        Cursor::New => (feed.cursor(NEW)?, None),
    };
    let (mut news, mut bytes) = (Vec::new(), 0);
    while news.is_empty() {
        let entries = feed.after(place, topic.kinds(), only_new, limit.max(1))?;
        if entries.is_empty() {
            place = feed.end()?;
            break;
        }
        for fed in entries {
            let one = describe(tx, fed, only_new)?;
            bytes += if let Some(News::Message(line, _)) = &one { line.text.len() } else { 0 };
            news.extend(one.map(|one| (Token { place: fed.place, tag: fed.tag, reader }, one)));
            place = fed.place;
            if bytes >= ANSWER_TEXT_BYTES {
                break;
            }
        }
    }
    Ok(Page { news, end: Token { reader, ..Token::at(tx, place)? }, is_checking_senders: false })
}

/// One entry, as [`read`] would give it now.
pub(crate) fn read_one(tx: &Tx, token: Token, only_new: bool) -> Result<Option<News>> {
    let fed = tx.tables().feed().after(token.place(tx)? - 1, 0..=u8::MAX, false, 1)?.pop();
    fed.map_or(Ok(None), |fed| describe(tx, fed, only_new))
}

fn describe(tx: &Tx, fed: Fed, only_new: bool) -> Result<Option<News>> {
    let Fed { subject, row, number, .. } = fed;
    Ok(match subject {
        Subject::Message | Subject::HeldFile | Subject::LostFile => {
            let entry = match tx.entry(row) {
                Err(Error::NoMessage) => return Ok(None),
                entry => entry?,
            };
            let (mark, is_held) = (Mark::of(&entry), matches!(entry.state, State::Held { .. }));
            let holds = match subject {
                Subject::HeldFile => is_held,
                Subject::LostFile => mark.is_lost,
                // After a repair its file may be on its way again. It stays new until then.
                _ => entry.delivery == Some(number as u64) && (mark.is_whole || !only_new),
            };
            match holds && !(only_new && mark.is_stored(tx)?) {
                true => Some(News::Message(Box::new(tx.line(entry)?), mark)),
                false => None,
            }
        }
        Subject::Expired => Some(News::Expired(number as u64)),
        Subject::Dropped => Some(News::Dropped(number as u64)),
        Subject::Unopened => Some(News::Unopened(number as u64)),
        Subject::Loss => Some(News::Loss),
        Subject::Failure => tx.unreported_failures()?.contains(&row).then_some(News::Failed(row)),
        Subject::GroupEvent => match tx.group_event(number)? {
            Some(event) => {
                let is_removed = tx.membership(&parse_key(&event.key)?)? == Some(Membership::Removed);
                Some(News::Group { event: Box::new(event), is_removed })
            }
            None => None,
        },
    })
}
