//! `curious`: how much each node can learn alone from neighbours, times and sizes.
//!
//! It runs on the simulator, whose timing has no noise from a busy machine, so every guess is made under better
//! conditions than a real node has.

mod driver;
mod guesses;
mod resends;
mod score;
mod trial;
mod urgency;

use swarmpost_base::NodeId;
use swarmpost_sim::Sighting;

use driver::Driver;
use resends::Resends;
use score::Score;
use trial::{Conditions, Trial};
use urgency::Urgency;

#[derive(clap::Args)]
pub struct Arguments {
    /// Messages in each trial
    #[arg(long, default_value_t = 1000)]
    messages: usize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Returns whether no relay paired senders with recipients better than by chance, decoys covered resends, no member found urgent mail,
/// and a courier's files showed nothing.
pub fn main(Arguments { messages, seed }: Arguments) -> bool {
    let trials = std::thread::scope(|scope| {
        let runs =
            Conditions::all().map(|conditions| scope.spawn(move || Trial::run(conditions, messages, seed)));
        Vec::from_iter(runs)
            .into_iter()
            .map(|run| run.join().expect("a trial keeps the promises"))
            .collect::<Vec<_>>()
    });
    println!("Right guesses of all guesses, and in brackets the mean and the most with the labels shuffled.");
    let print = |title: &str, score: &dyn Fn(&Trial) -> Option<Score>| {
        println!("\n{title}");
        let scores = trials.iter().filter_map(|trial| Some((trial.conditions, score(trial)?)));
        let scores = Vec::from_iter(scores);
        scores.iter().for_each(|(conditions, score)| println!("  {:<24} {score}", conditions.to_string()));
        scores.iter().all(|(_, score)| !score.beats_chance())
    };
    let unpaired = print("The best relay pairs a sender with a recipient", &|trial| {
        Some(best_relay(trial, guesses::recipients))
    });
    print("All relays together do, which shows that the method can", &|trial| {
        Some(guesses::recipients(trial, &trial.sightings))
    });
    print("The best relay pairs a sender with the recipient's swarm", &|trial| {
        Some(best_relay(trial, guesses::recipients_swarms))
    });
    print("Guards name the workers whose own swarm is down", &guesses::workers_of_a_dead_swarm);
    print("Members name a message's author", &|trial| Some(guesses::authors(&trial.requests)));
    print("A guard finds the worker to whom it wrote 5,000 bytes", &guesses::marked_workers);
    let resends = Resends::run(messages, seed);
    println!("\nA send guard names the messages that went to a swarm which has burnt, of {}", resends.lost);
    for (how, guesses) in [
        ("every repeat", resends.every),
        ("each worker's first", resends.first),
        ("each worker's last", resends.last),
        ("repeated after two fires", resends.recurring),
    ] {
        println!("  {how:<24} {guesses}");
    }
    let Urgency { member, device } = Urgency::run((messages / 10).max(40), seed);
    println!("\nWhich part of a backlog holds urgent mail");
    println!("  {:<24} {member}\n  {:<24} {device}", "by its member", "by what is shown first");
    let driver = Driver::run((messages / 10).max(40), seed);
    println!("\nA courier says for whom mail was waiting. {} files show a mailbox or a text", driver.exposed);
    for (how, score) in
        [("by sizes", driver.sizes), ("by times", driver.times), ("by what comes", driver.device)]
    {
        println!("  {how:<24} {score}");
    }
    let is_carried_blind = driver.exposed == 0 && !driver.sizes.beats_chance();
    let has_passed = unpaired && is_carried_blind && !member.beats_chance() && resends.are_covered();
    println!("\ncurious: {}", if has_passed { "PASSED" } else { "FAILED" });
    has_passed
}

fn best_relay(trial: &Trial, guess: fn(&Trial, &[Sighting]) -> Score) -> Score {
    let alone = |&relay: &NodeId| {
        guess(trial, &Vec::from_iter(trial.sightings.iter().filter(|seen| seen.relay == relay).copied()))
    };
    Score::best(trial.relays.iter().map(alone))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_relay_alone_pairs_a_sender_with_a_recipient_or_a_swarm_and_all_together_do() {
        for polls in [false, true] {
            let trial = Trial::run(Conditions { is_heavy: !polls, polls, has_faults: true }, 200, 1);
            let together = guesses::recipients(&trial, &trial.sightings);
            assert!(together.beats_chance(), "{together}");
            for guess in [guesses::recipients, guesses::recipients_swarms] {
                let alone = best_relay(&trial, guess);
                assert!(!alone.beats_chance(), "{alone}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "a guard finds whom it has marked")]
    fn open_k34_a_read_guard_does_not_find_the_worker_to_whom_it_wrote() {
        let trial = Trial::run(Conditions { is_heavy: false, polls: false, has_faults: false }, 400, 1);
        let marked = guesses::marked_workers(&trial).unwrap();
        assert!(!marked.beats_chance(), "a guard finds whom it has marked: {marked}");
    }

    #[test]
    #[should_panic(expected = "guards name a dead swarm's workers")]
    fn open_k34_an_outage_does_not_show_guards_whose_swarm_it_is() {
        let trial = Trial::run(Conditions { is_heavy: true, polls: false, has_faults: true }, 100, 1);
        let named = guesses::workers_of_a_dead_swarm(&trial).unwrap();
        assert!(!named.beats_chance(), "guards name a dead swarm's workers: {named}");
    }

    #[test]
    #[should_panic(expected = "a member guesses authors")]
    fn open_k34_a_member_of_a_quiet_network_does_not_guess_authors() {
        let trial = Trial::run(Conditions { is_heavy: false, polls: false, has_faults: false }, 600, 1);
        let authors = guesses::authors(&trial.requests);
        assert!(!authors.beats_chance(), "a member guesses authors: {authors}");
    }
}
