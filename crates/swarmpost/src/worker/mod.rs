//! Sending and reading mail.

pub mod account;
mod attach;
mod backup;
mod batch;
mod courier;
mod devices;
mod disk;
mod doctor;
mod fetch;
mod files;
mod groups;
mod in_line;
mod invites;
mod link;
mod linking;
mod needs;
mod outbox;
mod owed;
mod page;
mod people;
mod people_file;
mod printer;
mod repair;
mod revise;
mod safety_calls;
mod search;
mod secrets;
mod seizure;
mod send;
mod session;
mod staff;
mod status;
mod unfinished;
mod vouch;
mod warnings;
mod whole_lines;
mod words;

use std::path::PathBuf;

use clap::{Subcommand, ValueEnum};
use swarmpost_client::requests as ask;
use swarmpost_client::social::{InputError, StaffError};
use swarmpost_client::{Error, Row};

use self::{link::Patience, session::Session};
use crate::{exit::Exit, output::Output};

/// Top-level commands.
#[derive(Subcommand)]
pub enum Command {
    /// Make an identity, and join the network that an invite names
    #[command(after_help = "Example:\n  swarmpost init --invite invite.txt")]
    Init(account::Join),
    /// Print your address
    Address {
        /// Draw it as a QR code too
        #[arg(long)]
        qr: bool,
    },
    /// Queue a message, and try to send it
    #[command(after_help = send::EXAMPLES)]
    Send(send::Send),
    /// Give a message of yours new words, for everybody who has it
    Correct(revise::Correct),
    /// Take a message of yours back, from everybody who has it
    Withdraw(revise::Withdraw),
    /// Tell the sender of an urgent message that you have it
    GotIt {
        /// Its number, from `fetch` or `history`
        row: i64,
        #[command(flatten)]
        delivery: send::Delivery,
    },
    /// Fetch new messages, and print them
    Fetch(fetch::Fetch),
    /// Connect, send and fetch all that waits, and hang up
    Sync(Patience),
    /// Serve the chat page on this machine
    Ui {
        /// The port on 127.0.0.1 [default: any free one]
        #[arg(long, default_value_t = 0, hide_default_value = true)]
        port: u16,
    },
    /// Serve the chat page and open it in your browser, after asking for an invite if you have not joined
    Open,
    /// Show the outbox, the last sync and data used, without connecting
    Status,
    /// List what needs you: calls for help, open roll calls, unread urgent mail and your refused messages
    Needs,
    /// List conversations, or show one
    History(people::History),
    /// Find messages by their words, latest first. `-` reads the words from standard input
    Search(search::Search),
    /// Count a conversation as read, on the page and on your other devices
    MarkRead {
        /// A person or a group
        who: String,
    },
    /// Name, list and block people
    #[command(subcommand)]
    Contact(people::ContactCommand),
    /// Create, change and leave groups
    #[command(subcommand)]
    Group(groups::GroupCommand),
    /// List your colleagues; as a registrar, enrol and revoke them
    #[command(subcommand)]
    Staff(staff::StaffCommand),
    /// Ask a group who is safe, or answer
    #[command(subcommand, after_help = safety_calls::EXAMPLES)]
    RollCall(safety_calls::SafetyCommand),
    /// Send and fetch mail with no link, in files that a driver carries
    #[command(subcommand, after_help = courier::EXAMPLES)]
    Courier(courier::CourierCommand),
    /// List the messages that are not saved yet
    Outbox,
    /// Take a message out of the outbox
    Cancel {
        /// Its number, from `outbox`
        row: i64,
    },
    /// Send a message again that has expired, or that the network may have lost
    Resend {
        /// Its number, from `sync` or `history`
        row: i64,
    },
    /// Write a message's file to a folder, fetching it first if it is still in the swarm
    Save(files::Save),
    /// Fetch photos and files only on request
    LowData { mode: Switch },
    /// Send no UDP. It is for a network that punishes UDP; on most, TCP is slower
    TcpOnly { mode: Switch },
    /// Delete a message, its file or a conversation from this device
    Delete(disk::Delete),
    /// Show or set the time after which a conversation's messages disappear
    Timer(seizure::Timer),
    /// Destroy this device's key and mail
    Wipe(seizure::Wipe),
    /// Show or set how much room received files may take
    DiskBudget(disk::Budget),
    /// Delete from the swarm what this device has fetched, to free your quota
    Drop {
        /// Also delete mail that this release cannot open. Anyone can send such mail, but some may be real
        #[arg(long)]
        unopened: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Print the 24 words that restore your identity
    Phrase {
        /// Take them off this device instead, so that they can overrule a thief. It reads them back first
        #[arg(long)]
        forget: bool,
        #[command(flatten)]
        patience: Patience,
    },
    /// Link another device to your identity, and list your devices
    #[command(subcommand, after_help = linking::EXAMPLES)]
    Device(linking::DeviceCommand),
    /// Write your mail, files and contacts to a file that only your recovery phrase opens, for `restore --backup`
    Backup {
        /// The file. An earlier backup there is replaced
        file: PathBuf,
    },
    /// Sign out all your other devices, and any copy of this one
    SignOut(devices::SignOut),
    /// Bring an identity back from its recovery phrase, read from the terminal or standard input
    Restore(account::Restore),
    /// Set or change the passphrase on your key and mail, read from the terminal or standard input
    Passphrase {
        /// Remove it instead
        #[arg(long)]
        remove: bool,
    },
    /// Replace your invite with a newer one for the same network
    Rejoin {
        /// The invite, or a file that holds it
        #[arg(long, value_name = "FILE_OR_TEXT")]
        invite: String,
    },
    /// Check the key, the store, the clock and the link
    Doctor(Patience),
    /// Rebuild a damaged store from all that is intact in it, and say what was lost
    Repair {
        /// An invite, if the stored one is damaged too
        #[arg(long, value_name = "FILE_OR_TEXT")]
        invite: Option<String>,
    },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}

pub fn run(command: Command, home: Option<PathBuf>, output: Output) -> anyhow::Result<()> {
    let folder = home.or_else(|| Some(std::env::home_dir()?.join(".swarmpost")));
    let folder = folder.ok_or_else(|| Exit::BadInput.because("this user has no home folder; give --home"))?;
    swarmpost_client::forbid_core_dumps()?;
    let session = Session::new(folder, output);
    let work = async {
        match dispatch(command, &session).await {
            Err(error) => Err(devices::explain(&session, error).await),
            done => done,
        }
    };
    crate::block_on(work).map_err(with_exit_code)
}

async fn dispatch(command: Command, session: &Session) -> anyhow::Result<()> {
    match command {
        Command::Init(join) => account::init(session, join).await,
        Command::Address { qr } => account::address(session, qr),
        Command::Send(send) => send::send(session, send).await,
        Command::Correct(given) => revise::correct(session, given).await,
        Command::Withdraw(given) => revise::withdraw(session, given).await,
        Command::GotIt { row, delivery } => send::got_it(session, Row(row), delivery).await,
        Command::Fetch(fetch) => fetch::fetch(session, fetch).await,
        Command::Sync(patience) => link::sync(session, patience).await,
        Command::Ui { port } => page::serve(session, port, false).await,
        Command::Open => page::open(session).await,
        Command::Status => status::status(session),
        Command::Needs => needs::list(session),
        Command::History(history) => people::history(session, history),
        Command::Search(given) => search::search(session, given),
        Command::MarkRead { who } => linking::mark_read(session, who),
        Command::Contact(command) => people::contact(session, command).await,
        Command::Group(command) => groups::group(session, command).await,
        Command::RollCall(command) => safety_calls::run(session, command).await,
        Command::Courier(command) => courier::run(session, command).await,
        Command::Outbox => outbox::outbox(session),
        Command::Cancel { row } => outbox::cancel(session, Row(row)),
        Command::Resend { row } => outbox::resend(session, Row(row)),
        Command::Save(save) => files::save(session, save).await,
        Command::TcpOnly { mode } => link::tcp_only(session, mode == Switch::On),
        Command::LowData { mode } => status::low_data(session, mode == Switch::On),
        Command::Delete(delete) => disk::delete(session, delete),
        Command::Timer(given) => seizure::timer(session, given).await,
        Command::Wipe(given) => seizure::wipe(session, given),
        Command::DiskBudget(budget) => disk::budget(session, budget),
        Command::Drop { unopened, patience } => {
            if unopened {
                session.offline()?.call(ask::GiveUpUnopened {})?;
            }
            link::drop_fetched(session, patience).await
        }
        Command::Staff(command) => staff::staff(session, command).await,
        Command::Phrase { forget: false, .. } => account::phrase(session),
        Command::Phrase { forget: true, patience } => devices::forget_phrase(session, patience).await,
        Command::SignOut(given) => devices::sign_out(session, given).await,
        Command::Device(command) => linking::device(session, command).await,
        Command::Backup { file } => backup::write(session, &file),
        Command::Restore(given) => account::restore(session, given),
        Command::Passphrase { remove } => account::passphrase(session, remove),
        Command::Rejoin { invite } => account::rejoin(session, &invite).await,
        Command::Doctor(patience) => doctor::doctor(session, patience).await,
        Command::Repair { invite } => repair::repair(session, invite.as_deref()),
    }
}

fn with_exit_code(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::Input(InputError::Staff(StaffError::SignedOut | StaffError::YouAreRevoked))) => {
            Exit::Refused.because(error)
        }
        Some(
            Error::Input(_)
            | Error::Seal(_)
            | Error::NoMessage
            | Error::NoHome(_)
            | Error::KeyLost(_)
            | Error::InTheWay(_)
            | Error::NoInvite
            | Error::HomeExists(_),
        ) => Exit::BadInput.because(error),
        Some(error) if let Some(why) = words::turned_away(error) => Exit::Refused.because(why),
        Some(Error::Declined(_) | Error::LeftInSwarm(_) | Error::ListRefused(_)) => {
            Exit::Refused.because(error)
        }
        _ => error,
    }
}
