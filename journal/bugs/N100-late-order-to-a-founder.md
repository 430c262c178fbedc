# A founder whose log was cut obeyed an order meant for its last process

Status: fixed

**Found by** the simulator, when another fix shifted the timing of `a_founder_whose_log_is_cut_after_it_was_chosen_gives_way_to_a_better_one`.

**How it showed.** The founder of a new history restarted with the end of its log gone, and began the history from it. Another survivor had more.

**Cause.** The directory withholds the order from a founder whose log has shrunk, but the order answers a report. One that answered the last process's report reached the new process.

**Fix.** A founder obeys only once its reports have shown its log as it is now for a second, and asks again if the order came sooner. A restarted founder begins a second later.

**Test.** `a_founder_obeys_no_order_that_may_answer_a_report_of_its_last_process`, in `swarmpost-agent`.
