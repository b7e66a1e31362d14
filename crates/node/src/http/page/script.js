"use strict";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const RATE_OVER_MS = 10000;
const RATES_SHOWN = 60;
// A countdown goes by the blocks of up to this long, once it has seen so many.
const PACE_OVER_MS = 600000;
const PACE_BLOCKS = 3;

const samples = [];
const rates = [];
const arrivals = [];
let genesis;
let blockMs;
let shownAt;
let isHalted;
let schedule;
// A pass from `keyturn pass new`, and this node's token for it. Neither outlasts the tab.
let pass;
let token;

const REASONS = {
  no_link: "no link",
  no_key: "lacks a key",
  old_build: "runs an old build",
  behind: "is catching up",
  slow_disk: "has a slow disk",
  restarting: "is restarting",
  held_back: "is held back",
  twin: "has a twin",
  stopping: "is stopping",
  cut_off: "is cut off",
  silent: "sends no votes",
};
// With less of the weight than this to spare, the loss of one operator is likely to halt the chain.
const THIN_MARGIN = 1 / 12;

// Operators choose their own names, so strings only ever become text nodes.
function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

function styled(made, style) {
  Object.assign(made.style, style);
  return made;
}

// What has not changed is left alone, so that a selection survives the next poll.
function show(id, ...children) {
  const old = document.getElementById(id);
  const fresh = old.cloneNode();
  fresh.append(...children);
  if (!fresh.isEqualNode(old)) old.replaceChildren(...fresh.childNodes);
}

const number = (value) => value.toLocaleString("en-US");
const share = (part, total) => `${Math.floor((1000 * part) / total) / 10}%`;
const percent = (part, total) => (part > 0 && 1000 * part < total ? "<0.1%" : share(part, total));
const weightOf = (validators) => validators.reduce((sum, one) => sum + one.weight, 0);
const row = (head, ...cells) =>
  element("tr", "", element("th", "", head), ...cells.map((cell) => element("td", "", ...[cell].flat())));

function eraName(suite) {
  const [classical, lattice, hashes] = ["ed25519", "ml-dsa", "slh-dsa"].map((family) => suite.includes(family));
  if (classical) return lattice || hashes ? "Hybrid" : "Classical";
  return !hashes ? "Lattice" : lattice ? "Lattice and hash" : "Hash-based";
}

function span(ms) {
  const seconds = ms / 1000;
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

// Blocks can be slower than they are due. A node that catches up, or a halt, says nothing of their pace.
function noteArrival(height, isSteady) {
  const now = performance.now();
  if (!isSteady || height < arrivals.at(-1)?.height) arrivals.length = 0;
  if (isSteady && height !== arrivals.at(-1)?.height) arrivals.push({ now, height });
  while (arrivals.length > PACE_BLOCKS + 1 && now - arrivals[0].now > PACE_OVER_MS) arrivals.shift();
}

function realBlockMs() {
  const [first, last] = [arrivals[0], arrivals.at(-1)];
  const blocks = last?.height - first?.height;
  return blocks >= PACE_BLOCKS ? Math.max(blockMs, (last.now - first.now) / blocks) : blockMs;
}

// In a halt nobody can say when a height comes.
function when(target, height) {
  const blocks = Math.max(target - height, 1);
  const wait = isHalted ? `which is ${number(blocks)} blocks after the halt` : `in about ${span(Math.max(blocks * realBlockMs(), 1000))}`;
  return `height ${number(target)}, ${wait}`;
}

// The first epoch's start whose cut-off is still to come, and the cut-off of any such start.
const nextStart = ({ next_cut_off: cutOff, epoch_blocks: blocks }) => (Math.floor(cutOff / blocks) + 1) * blocks;
const cutOffFor = (start, schedule) => schedule.next_cut_off + start - nextStart(schedule);
const marginClass = (spare, total) => (spare < 0 ? "bad" : spare <= THIN_MARGIN * total ? "warn" : "good");

function byOperator(validators) {
  const groups = [...Map.groupBy(validators, (one) => one.operator)];
  return groups.sort(([, a], [, b]) => weightOf(b) - weightOf(a));
}

// One row for each operator, with the cause that `reasonOf` gives for each of its validators.
function blameTable(validators, total, reasonOf) {
  const line = ([operator, own]) => {
    const reasons = [...Map.groupBy(own, reasonOf)].map(([reason, ones]) => {
      const ids = ones.map((one) => one.validator).join(", ");
      return element("div", "", `Validator${ones.length > 1 ? "s" : ""} ${ids}: ${reason}`);
    });
    return row(operator, percent(weightOf(own), total), reasons);
  };
  return element("table", "", ...byOperator(validators).map(line));
}

// The same in a few lines, however many operators there are: each cause, and then its operators.
function blameLists(validators, total, reasonOf) {
  const name = ([operator, own]) => {
    const ids = `Validator${own.length > 1 ? "s" : ""} ${own.map((one) => one.validator).join(", ")}`;
    const part = element("span", "faint", percent(weightOf(own), total));
    return Object.assign(element("span", "name", element("bdi", "", operator), " ", part), { title: ids });
  };
  return [...Map.groupBy(validators, reasonOf)].map(([reason, ones]) => {
    const head = element("p", "warn", `${percent(weightOf(ones), total)} of the weight: ${reason}`);
    return element("div", "names", head, ...byOperator(ones).map(name));
  });
}

function showAlarm(className, title, ...details) {
  Object.assign(document.getElementById("alarm"), { hidden: !title, className });
  show("alarm", element("strong", className, title), ...details);
}

function showHealth(className, text, isStale) {
  document.getElementById("health").className = `pill ${className}`;
  document.querySelector("main").classList.toggle("stale", isStale);
  show("health", text);
}

function showStatus(status) {
  const who = status.validator === null ? "This node follows" : `Validator ${status.validator}`;
  const standing = status.voting ? " is voting" : ` is not voting: ${status.reason}`;
  const epoch = Math.floor(status.height / genesis.epoch_blocks);
  show("network", genesis.name);
  const standby = `Standby of validator ${status.validator}`;
  show("node", status.validator === null ? who : status.standby ? standby : who + standing);
  show("height", number(status.height));
  show("epoch", `Epoch ${number(epoch)}; the next starts at ${number((epoch + 1) * genesis.epoch_blocks)}`);
  show("era", eraName(status.suite));
  show("suite", status.suite);
}

function showRate(height) {
  const now = performance.now();
  const over = Math.max(RATE_OVER_MS, 4 * blockMs);
  // A node that was wiped or restored starts lower.
  if (height < samples.at(-1)?.height) samples.length = 0;
  samples.push({ now, height });
  while (samples.length > 2 && now - samples[1].now >= over) samples.shift();
  const [first] = samples;
  const due = 1000 / blockMs;
  show("pace", `A block is due every ${number(blockMs)} ms`);
  if (samples.length < 2) return show("rate", "–");
  const rate = (1000 * (height - first.height)) / (now - first.now);
  rates.push(rate);
  if (rates.length > RATES_SHOWN) rates.shift();
  const top = Math.max(1.25 * due, ...rates);
  const point = (one, index) => `${(100 * index) / Math.max(rates.length - 1, 1)},${30 - (30 * one) / top}`;
  document.getElementById("rates").setAttribute("points", rates.map(point).join(" "));
  show("rate", `${rate.toFixed(1)} blocks/s`);
}

function showNetwork(network, status) {
  const { missing, voting_weight: voting, unknown_weight: unknown, total_weight: total } = network;
  // Only those who are known to be missing count against the margin.
  const spare = voting + unknown - network.needed_weight;
  const margin = marginClass(spare, total);
  const seen = spare < 0 ? "No quorum" : spare === 0 ? "No weight to spare" : `${percent(spare, total)} to spare`;
  const left = unknown > 0 ? `This node cannot see ${percent(unknown, total)} of the weight` : seen;
  show("voting", element("span", unknown > 0 ? "" : margin, `${unknown > 0 ? "≥ " : ""}${percent(voting, total)}`));
  show("margin", left);
  const cause = (one) =>
    REASONS[one.reason] ?? one.reason ?? `votes ${number(one.late_ms)} ms late, and up to ${number(one.worst_ms)} ms`;
  const slowest = [element("h2", "", "Slowest voters"), blameTable(network.slowest, total, cause)];
  show("slowest", ...(network.slowest.length > 0 ? slowest : []));
  // No quorum does without these, so each of their pauses stops the chain.
  const awaited = network.slowest.filter((one) => one.weight > network.spare_weight && one.worst_ms >= blockMs);
  const who = blameTable([...missing, ...awaited], total, cause);
  if (network.halted) {
    const doubt = "This node hears so few that the others may be committing without it.";
    const state = network.cut_off ? "Halted or cut off" : "Halted";
    const title = `${state} for ${span(network.quiet_ms)} at height ${number(network.height)}`;
    showAlarm("bad", title, element("p", "", network.cut_off ? doubt : ""), who);
    return showHealth("bad", state, !status.caught_up);
  }
  if (network.stranded) {
    showAlarm("bad", "This node has no link to a validator that votes", element("p", "", "It turns clients away."));
    return showHealth("bad", "No validator", true);
  }
  if (!status.caught_up) {
    const isStill = rates.at(-1) === 0 && network.quiet_ms > RATE_OVER_MS + 4 * blockMs;
    const doubt = element("p", "", "This node cannot tell whether the chain has halted. A validator's page can.");
    showAlarm(isStill ? "warn" : "", isStill ? `No block after height ${number(network.height)}` : "", doubt);
    return showHealth("warn", "Catching up", true);
  }
  const isAtRisk = margin !== "good" && missing.length > 0;
  showAlarm(isAtRisk ? margin : "", missing.length > 0 ? `Missing votes of ${missing.length} validator${missing.length > 1 ? "s" : ""}. ${left}` : "", who);
  showHealth(isAtRisk ? margin : "good", isAtRisk ? "At risk" : "Live", false);
}

function showVoters({ validators, total_weight: total }, missing, unknown) {
  const chip = (one) => {
    const reason = missing.get(one.validator);
    const seen = unknown.includes(one.validator) ? "unknown" : "voting";
    const state = !reason ? seen : reason === "no_key" ? "keyless" : "silent";
    const title = `Validator ${one.validator}, weight ${one.weight}: ${REASONS[reason] ?? state}`;
    return Object.assign(element("span", `chip ${state}`, one.validator), { title });
  };
  const line = ([operator, own]) => row(operator, percent(weightOf(own), total), own.map(chip));
  show("voters", ...byOperator(validators.filter((one) => one.weight > 0)).map(line));
}

function showLateKeys(schedule) {
  const { parameters, validators, height, total_weight: total } = schedule;
  const until = parameters?.late_keys_until;
  if (!until) return show("late");
  const last = cutOffFor(until, schedule);
  const terms = last > height
    ? `Late keys may be registered until ${when(last, height)}. After that they need a proposal.`
    : "The time for late keys is over. They now need a proposal.";
  const isLate = (one) => one.weight > 0 && !one.keyed && one.keys.every((key) => key.state === "active");
  show("late", element("p", "names", terms), ...blameLists(validators.filter(isLate), total, () => "has yet to register"));
}

function showTimeline({ eras, pending, candidate, height, suite, epoch_blocks: epochBlocks }) {
  const segment = (suite, blocks, label, state = "") => {
    const name = eraName(suite);
    const box = element("div", "", element("strong", "", name), element("small", "", suite));
    const item = element("li", `${name.replaceAll(" ", "-")} ${state}`, box, element("p", "faint", label));
    return styled(item, { flexGrow: Math.max(blocks, 1) });
  };
  const segments = eras.map((era, index) => {
    const end = eras[index + 1]?.from_height - 1;
    const until = Number.isNaN(end) ? "now" : number(end);
    const blocks = (end || height) - era.from_height;
    return segment(era.suite, blocks, `Height ${number(era.from_height)} to ${until}`);
  });
  if (pending && pending.suite !== suite) {
    const from = `From ${number(pending.activation_height)}`;
    const label = pending.state !== "locked" ? `${from}, if ready` : candidate ? `${from}, if accepted` : from;
    segments.push(segment(pending.suite, epochBlocks, label, "coming"));
  }
  show("timeline", ...segments);
}

function bar(label, weight, needed, total) {
  const fill = styled(element("div", ""), { width: share(weight, total) });
  const mark = styled(element("i", ""), { left: share(needed, total) });
  const track = element("div", `bar ${weight >= needed ? "good" : "warn"}`, fill, mark);
  return [element("span", "", label), track, element("span", "", percent(weight, total))];
}

// After a postponement, the reports of the last cut-off stand until new ones are due.
const areDue = (pending, height) =>
  pending.state === "locked" || height >= pending.reports_from || (pending.state === "postponed" && pending.ready_weight > 0);

// Those who should vote now, and do not. A new seat has no vote to miss.
const downOf = (validators, missing) => validators.filter((one) => missing.has(one.validator) && !one.new_seat);

// Those who must register come first. Before reports are due, a running node has nothing to do.
function chaseList({ pending, validators, height, declined = [] }, missing) {
  const registered = new Set(validators.filter((one) => one.registered).map((one) => one.validator));
  const down = new Set(downOf(validators, missing).map((one) => one.validator));
  const keyless = pending.not_ready.filter((one) => !registered.has(one.validator) && !one.done);
  const unready = pending.not_ready.filter(
    (one) => registered.has(one.validator) && ((areDue(pending, height) && !one.done) || down.has(one.validator)),
  );
  const gone = validators.filter((one) => one.ready && down.has(one.validator));
  // A report that is newer than a decline shows that its cause is mended.
  const named = new Set([...keyless, ...unready].map((one) => one.validator));
  const declining = pending.not_ready.filter((one) => declined.includes(one.validator) && !named.has(one.validator));
  if (keyless.length + unready.length + gone.length + declining.length === 0) {
    if (isHalted) return [element("h3", "bad", "Nothing moves until blocks commit again")];
    const unwilling = weightOf(pending.not_ready.filter((one) => pending.cancellations.includes(one.validator)));
    if (pending.prospect.lacks_approvals || pending.total_weight - unwilling < pending.needed_weight) {
      return [element("h3", "warn", "It waits for further approvals, or for enough cancellations to close it")];
    }
    if (pending.state === "postponed" && pending.was_not_accepted && !areDue(pending, height)) {
      return [element("h3", "warn", "It fails again unless the cause is mended. The nodes that did not accept have logged why")];
    }
    const isEarly = pending.not_ready.length > 0;
    return [element("h3", "good", isEarly ? "Nobody has anything to do now" : "Everyone is ready")];
  }
  const whyUnready = (one) => (down.has(one.validator) && REASONS[missing.get(one.validator)]) || one.reason;
  return [
    element("h3", "", "Whom to chase"),
    ...blameLists(keyless, pending.total_weight, (one) => one.reason),
    ...blameLists(declining, pending.total_weight, () => "has declined the last switch, and its node has logged why"),
    ...blameLists([...unready, ...gone], pending.total_weight, whyUnready),
  ];
}

// The status of each scheme's accounts, now or once `proposal` has activated.
const statusesOf = ({ parameters }, proposal) => ({
  ed25519: proposal?.classical_accounts ?? parameters?.accounts.classical ?? "open",
  ...parameters?.retired_accounts,
  ...proposal?.retired_accounts,
});
// Whether any of an account's holders has only such schemes.
const restsOn = (holders, isSuch) => holders.some((suite) => suite.split("+").every(isSuch));
const isFrozen = (statuses, holders) => restsOn(holders, (scheme) => statuses[scheme] === "frozen");
const restricts = (statuses) => Object.values(statuses).some((status) => status !== "open");

function amount(units, decimals) {
  const one = 10n ** BigInt(decimals);
  return number(units / one) + (decimals > 0 ? `.${String(units % one).padStart(decimals, "0")}` : "");
}

function holdings(supply, counts) {
  const groups = supply.holders.filter((one) => counts(one.suites));
  const sum = (ones, field) => ones.reduce((sum, one) => sum + BigInt(one[field]), 0n);
  const balance = (asset) => sum(groups.filter((one) => one.asset === asset), "balance");
  const part = (id, total) => {
    const { code, decimals } = supply.assets.find((one) => one.id === id) ?? {};
    const [held, all] = [balance(id), BigInt(total)].map((units) => amount(units, decimals ?? 0));
    return `${held} of ${id > 0 ? `${code}'s` : "the"} supply of ${all}`;
  };
  const others = supply.assets.filter(({ id }) => id > 0 && balance(id) > 0).map(({ id, supply }) => `, and ${part(id, supply)}`);
  const accounts = sum(groups, "accounts");
  const subject = accounts === 1n ? "1 account, which holds" : `${number(accounts)} accounts, which hold`;
  return `${subject} ${part(0, supply.total)}${others.join("")}.`;
}

function freezeCatch(proposal, schedule, supply) {
  const [before, after] = [statusesOf(schedule), statusesOf(schedule, proposal)];
  const onlyUnder = (these, those) => {
    const counts = (holders) => isFrozen(these, holders) && !isFrozen(those, holders);
    return supply && Object.keys(these).some((scheme) => counts([scheme])) && holdings(supply, counts);
  };
  const [caught, freed] = [onlyUnder(after, before), onlyUnder(before, after)];
  const closed = Object.keys(after).filter((scheme) => after[scheme] === "closed" && (before[scheme] ?? "open") === "open");
  const keys = proposal.prospect.classical === "unfreezes" ? "Ed25519" : "retired";
  return [
    element("p", "warn", closed.length > 0 ? `No account could then be opened with only ${closed.join(" or ")} keys. Those that exist still pay.` : ""),
    element("p", "warn", caught ? `It would freeze ${caught}` : ""),
    element("p", "bad", freed ? `It would unfreeze ${freed} Their ${keys} keys could pay again.` : ""),
  ];
}

function showSchemes(schedule, supply) {
  const { retired } = schedule;
  const statuses = statusesOf(schedule);
  const isWeak = (holders) => restsOn(holders, (scheme) => scheme === "ed25519" || retired.includes(scheme));
  const having = (status) => Object.keys(statuses).filter((scheme) => statuses[scheme] === status);
  const line = (className, label, schemes, words) =>
    schemes.length > 0 ? element("p", `names ${className}`, element("strong", "", `${label}: ${schemes.join(", ")}. `), words) : "";
  const count = (words, counts) => (supply ? `${words} ${holdings(supply, counts)}` : "");
  show(
    "schemes",
    line("", "Retired", retired, count("Classical or retired keys alone guard", isWeak)),
    line("", "Closed", having("closed"), "No account is opened with only such keys."),
    line("warn", "Frozen", having("frozen"), count("The freeze stops", (holders) => isFrozen(statuses, holders))),
  );
}

function background({ proposer, present }, validators) {
  const operator = validators.find((one) => one.validator === proposer)?.operator ?? `validator ${proposer}`;
  const values = present.length > 0 ? ` At present: ${present.join("; ")}.` : "";
  return element("p", "faint", "Proposed by ", element("bdi", "", operator), `.${values}`);
}

function cancelRequests({ cancellations, cancelled_weight: weight }, { validators, total_weight: total }) {
  if (cancellations.length === 0) return "";
  const asking = validators.filter((one) => cancellations.includes(one.validator));
  const names = byOperator(asking).map(([operator]) => operator).join(", ");
  return element("p", "warn", `${percent(weight, total)} of the weight asks to cancel it: ${names}.`);
}

const hindered = (one) => element("p", "bad", `As things stand it does not activate: ${one.obstacle}.`);

const lapse = ({ prospect }, height) =>
  element("p", "faint", prospect.lapses_at ? `It lapses at ${when(prospect.lapses_at, height)}, unless it gets through by then.` : "");

function showCandidate({ candidate, validators, height }) {
  if (!candidate) return show("candidate");
  const { total_weight: total, needed_weight: needed } = candidate;
  const names = (className, label, ids) => {
    const operators = byOperator(validators.filter((one) => ids.includes(one.validator))).map(([operator]) => operator);
    return element("p", className, ids.length > 0 ? `${label}: ${operators.join(", ")}.` : "");
  };
  const progress = height < candidate.accepts_from
    ? [element("p", "faint", `Nodes accept from ${when(candidate.accepts_from, height)}.`)]
    : [element("div", "bars", ...bar("Accepted", candidate.accepted_weight, needed, total)), names("faint", "Silent", candidate.silent)];
  show(
    "candidate",
    element("h3", "", "The next committee"),
    element("p", "", `It takes over at ${when(candidate.first_height, height)}, if ${percent(needed, total)} of its weight accepts.`),
    ...progress,
    names("warn", "Declined", candidate.declined),
    element("p", "bad", candidate.obstacle ? `As things stand it does not take over: ${candidate.obstacle}.` : ""),
  );
}

function showPending(schedule, missing, supply, seesAll) {
  const { pending, height, validators, total_weight: present } = schedule;
  document.getElementById("approved").hidden = !pending && !schedule.candidate && schedule.open.length > 0;
  if (!pending) return show("pending", element("p", "faint", "No proposal is approved and waiting."));
  const { state, total_weight: total, needed_weight: needed } = pending;
  // A validator that reported ready and then stopped voting is no margin.
  const spare = pending.spare_weight - weightOf(downOf(validators, missing).filter((one) => one.ready));
  const at = (target) => when(target, height);
  const plan = state === "locked"
    ? `It activates at ${at(pending.activation_height)}${schedule.candidate ? ", if the next committee accepts" : ""}.`
    : `If ${pending.prospect.lacks_approvals ? "it is approved and " : ""}${percent(needed, total)} of the weight is ready at ${at(pending.cut_off)}, ` +
      `it activates at height ${number(pending.activation_height)}.`;
  const margin = spare < 0
    ? `The weight that is ready and voting is ${percent(-spare, total)} short of a quorum.`
    : `After the switch, ${percent(spare, total)} of the weight could fail with no halt.`;
  const times = pending.postponements === 1 ? "once" : `${number(pending.postponements)} times`;
  const delay = `Postponed ${times}: ${pending.postponed_because}.`;
  const obstacle = pending.obstacle ?? (state === "locked" ? schedule.candidate?.obstacle : null);
  const isInDoubt = state === "postponed" || obstacle || pending.prospect.lacks_approvals;
  const pill = element("span", `pill ${isInDoubt ? "warn" : "good"}`, state);
  const marginLine = seesAll || spare < 0
    ? element("p", marginClass(spare, total), margin)
    : element("p", "faint", "This node cannot see who votes. A validator's page gives the margin after the switch.");
  show(
    "pending",
    element("div", "title", element("strong", "", pending.action), pill),
    background(pending, validators),
    obstacle ? hindered({ obstacle }) : element("p", "", plan),
    element("p", "bad", pending.prospect.lacks_approvals ? "It has lost approvals, and is postponed until it has them again." : ""),
    element("p", "warn", state === "postponed" ? delay : ""),
    element(
      "div",
      "bars",
      ...bar("Approved", pending.approved_weight, Math.floor((2 * present) / 3) + 1, present),
      ...bar("Registered", pending.registered_weight, needed, total),
      ...bar("Ready", pending.ready_weight, needed, total),
    ),
    areDue(pending, height)
      ? marginLine
      : element("p", "faint", `Nodes report ready from ${at(pending.reports_from)}.`),
    ...freezeCatch(pending, schedule, supply),
    cancelRequests(pending, schedule),
    lapse(pending, height),
    element("p", "faint", "Proposal ", element("code", "", pending.proposal)),
    ...chaseList(schedule, missing),
  );
}

function showProposals(schedule, supply) {
  const { open, past, height, validators, total_weight: total } = schedule;
  const entry = (one, state, ...details) =>
    element(
      "article",
      "",
      element("div", "title", element("strong", "", one.action), element("span", "faint", state)),
      ...details,
      element("p", "faint", "Proposal ", element("code", "", one.proposal)),
    );
  const plan = (one) => {
    if (one.voided_by) {
      const doom = `The pending proposal to ${one.voided_by} voids it when it activates. Propose it again then.`;
      return element("p", "bad", `${doom} If that one lapses or is cancelled, this one can still activate.`);
    }
    if (one.obstacle) return hindered(one);
    const start = one.earliest;
    const cutOff = `Its cut-off is at ${when(cutOffFor(start, schedule), height)}.`;
    const behind = one.prospect.behind ? `It comes after the proposal to ${one.prospect.behind}. ` : "";
    return element("p", "", `${behind}${cutOff} It can activate at ${when(start, height)}.`);
  };
  const collecting = (one) => {
    const awaited = validators.filter((it) => one.prospect.awaited.includes(it.validator));
    const keyless = validators.filter((it) => one.unregistered.includes(it.validator));
    return entry(
      one,
      `${percent(one.approved_weight, total)} approve`,
      background(one, validators),
      plan(one),
      lapse(one, height),
      element("p", "bad", one.dead_end ? `Do not approve: ${one.dead_end}.` : ""),
      ...freezeCatch(one, schedule, supply),
      cancelRequests(one, schedule),
      ...blameLists(keyless, total, () => "has not registered a key for it"),
      ...blameLists(awaited, total, () => "has not approved"),
    );
  };
  const closed = (one) => {
    const cause = element("p", "", one.voided_by ? `The proposal to ${one.voided_by} activated first.` : "");
    return entry(one, `${one.ending} at ${number(one.height)}`, cause);
  };
  document.getElementById("collecting").hidden = open.length === 0;
  document.getElementById("history").hidden = past.length === 0;
  show("open", ...open.map(collecting));
  show("proposals", ...past.toReversed().map(closed));
}

function showNoSchedule() {
  const excuse = () => element("p", "faint", "This node shows this once it has caught up.");
  for (const id of ["schemes", "pending"]) show(id, excuse());
  show("voters", element("tr", "", element("td", "", excuse())));
}

class NoAnswer extends Error {}
class Refused extends Error {}

// A proxy answers 502 or 504 for a node that does not.
async function get(path, request = {}) {
  const silence = () => Promise.reject(new NoAnswer(`Nothing came from /${path}`));
  const response = await fetch(path, { ...request, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(silence);
  if (response.ok) return response.json().catch(silence);
  const said = await response.json().then((body) => body.error?.message, () => undefined);
  const isNoAnswer = !said && [502, 504].includes(response.status);
  const Kind = isNoAnswer ? NoAnswer : [401, 403].includes(response.status) ? Refused : Error;
  throw new Kind(`/${path} gave ${response.status}${said ? `: ${said}` : ""}`);
}

// A closed network shows its supply only to validators and readers.
async function getSupply() {
  const ask = () => get("v1/supply?stale=true", { headers: token ? { "Keyturn-Token": token } : {} });
  const renew = async (error) => {
    if (!(error instanceof Refused && pass)) throw error;
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: pass };
    try {
      ({ token } = await get("v1/tokens", request));
      return await ask();
    } catch (error) {
      if (error instanceof NoAnswer) throw error;
      pass = token = undefined;
      show("refusal", `That pass does not serve: ${error.message}.`);
      throw new Refused();
    }
  };
  const supply = await ask().catch(renew).catch((error) => (error instanceof Refused ? undefined : Promise.reject(error)));
  document.getElementById("closed").hidden = supply !== undefined;
  return supply;
}

function offerPass() {
  const input = document.getElementById("pass");
  input.disabled = !isSecureContext;
  if (input.disabled) show("refusal", "A pass is sent only by https, or to your own machine.");
  input.onchange = async () => {
    pass = await input.files[0]?.text();
    input.value = "";
    show("refusal");
  };
}

async function refresh() {
  const [status, network] = await Promise.all([get("v1/status"), get("v1/network")]);
  // Another network may have taken the port, and then nothing that is shown holds.
  if (genesis?.hash !== status.network) {
    genesis = { ...(await get("v1/genesis")), hash: status.network };
    blockMs = genesis.block_ms;
    samples.length = rates.length = arrivals.length = 0;
    schedule = undefined;
    for (const id of ["timeline", "late", "schemes", "pending", "candidate", "voters", "open", "proposals"]) show(id);
  }
  const unlessCaughtUp = (error) => (status.caught_up ? Promise.reject(error) : undefined);
  // A node that has started in a halt cannot catch up, and its own last schedule is the best there is.
  if (status.caught_up) schedule = await get("v1/schedule");
  else if (network.halted) schedule = await get("v1/schedule?stale=true").catch(() => schedule);
  const wantsSupply = (status.caught_up || network.halted) && schedule &&
    (schedule.retired.length > 0 || [null, schedule.pending, ...schedule.open].some((one) => restricts(statusesOf(schedule, one))));
  const supply = wantsSupply ? await getSupply().catch(unlessCaughtUp) : undefined;
  blockMs = schedule?.parameters?.blocks.block_ms ?? blockMs;
  isHalted = network.halted;
  shownAt = performance.now();
  showStatus(status);
  showRate(status.height);
  noteArrival(status.height, status.caught_up && !isHalted);
  showNetwork(network, status);
  if (!schedule) return showNoSchedule();
  const missing = new Map(network.missing.map((one) => [one.validator, one.reason]));
  showTimeline(schedule);
  showLateKeys(schedule);
  showSchemes(schedule, supply);
  showPending(schedule, missing, supply, network.unknown.length === 0);
  showCandidate(schedule);
  showProposals(schedule, supply);
  showVoters(schedule, missing, network.unknown);
}

function showFailure(error) {
  const age = shownAt === undefined ? "" : ` What is shown is ${span(performance.now() - shownAt)} old.`;
  const [title, health] = error instanceof NoAnswer
    ? ["The node does not answer", "No answer"]
    : ["The page cannot be brought up to date", "Error"];
  show("node");
  showAlarm("bad", title, element("p", "", `${error.message}.${age}`));
  showHealth("bad", health, true);
}

async function poll() {
  await refresh().catch(showFailure);
  setTimeout(poll, POLL_MS);
}

offerPass();
poll();
