"use strict";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const RATE_OVER_MS = 10000;
const RATES_SHOWN = 60;

const samples = [];
const rates = [];
let genesis;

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
const percent = (part, total) => `${Math.floor((1000 * part) / total) / 10}%`;
const weightOf = (validators) => validators.reduce((sum, one) => sum + one.weight, 0);
const row = (head, ...cells) =>
  element("tr", "", element("th", "", head), ...cells.map((cell) => element("td", "", ...[cell].flat())));

function eraName(suite) {
  if (!suite.includes("ed25519")) return "Lattice";
  return suite.includes("+") ? "Hybrid" : "Classical";
}

function timeOf(blocks) {
  const seconds = (blocks * genesis.block_ms) / 1000;
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

function byOperator(validators) {
  const groups = [...Map.groupBy(validators, (one) => one.operator)];
  return groups.sort(([, a], [, b]) => weightOf(b) - weightOf(a));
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
  show("node", status.validator === null ? who : who + standing);
  show("height", number(status.height));
  show("epoch", `Epoch ${number(epoch)}; the next starts at ${number((epoch + 1) * genesis.epoch_blocks)}`);
  show("era", eraName(status.suite));
  show("suite", status.suite);
}

// Returns whether the chain has stood still for the whole span of the samples.
function showRate(height) {
  const now = performance.now();
  const span = Math.max(RATE_OVER_MS, 4 * genesis.block_ms);
  samples.push({ now, height });
  while (samples.length > 2 && now - samples[1].now >= span) samples.shift();
  const [first] = samples;
  const due = 1000 / genesis.block_ms;
  show("pace", `A block is due every ${number(genesis.block_ms)} ms`);
  if (samples.length < 2) return false;
  const rate = (1000 * (height - first.height)) / (now - first.now);
  rates.push(rate);
  if (rates.length > RATES_SHOWN) rates.shift();
  const top = Math.max(1.25 * due, ...rates);
  const point = (one, index) => `${(100 * index) / Math.max(rates.length - 1, 1)},${30 - (30 * one) / top}`;
  document.getElementById("rates").setAttribute("points", rates.map(point).join(" "));
  show("rate", `${rate.toFixed(1)} blocks/s`);
  return rate === 0 && now - first.now >= span;
}

function showVoters({ validators, voting_weight: voting, total_weight: total }) {
  const spare = voting - (Math.floor((2 * total) / 3) + 1);
  const count = `${validators.filter((one) => one.voting).length} of ${validators.length} validators`;
  show("voting", element("span", spare < 0 ? "bad" : "", percent(voting, total)));
  show("margin", `${count}; ${spare < 0 ? "no quorum" : `${percent(spare, total)} to spare`}`);
  const chip = (one) => {
    const state = one.voting ? "voting" : one.keyed ? "silent" : "keyless";
    const title = `Validator ${one.validator}, weight ${one.weight}: ${state}`;
    return Object.assign(element("span", `chip ${state}`, one.validator), { title });
  };
  const line = ([operator, own]) => row(operator, percent(weightOf(own), total), own.map(chip));
  show("voters", ...byOperator(validators).map(line));
}

function showTimeline({ eras, pending, height, suite, epoch_blocks: epochBlocks }) {
  const segment = (suite, blocks, label, state = "") => {
    const name = eraName(suite);
    const box = element("div", "", element("strong", "", name), element("small", "", suite));
    const item = element("li", `${name} ${state}`, box, element("p", "faint", label));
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
    const label = pending.state === "locked" ? from : `${from}, if ready`;
    segments.push(segment(pending.suite, epochBlocks, label, "coming"));
  }
  show("timeline", ...segments);
}

function bar(label, weight, needed, total) {
  const fill = styled(element("div", ""), { width: percent(weight, total) });
  const mark = styled(element("i", ""), { left: percent(needed, total) });
  const track = element("div", `bar ${weight >= needed ? "good" : "warn"}`, fill, mark);
  return [element("span", "", label), track, element("span", "", percent(weight, total))];
}

function chaseList({ not_ready: late, total_weight: total }) {
  if (late.length === 0) return [element("h3", "good", "Everyone is ready")];
  const line = ([operator, own]) => {
    const reasons = [...Map.groupBy(own, (one) => one.reason)].map(([reason, ones]) => {
      const ids = ones.map((one) => one.validator).join(", ");
      return element("div", "", `Validator${ones.length > 1 ? "s" : ""} ${ids}: ${reason}`);
    });
    return row(operator, percent(weightOf(own), total), reasons);
  };
  return [element("h3", "", "Whom to chase"), element("table", "", ...byOperator(late).map(line))];
}

function showPending({ pending, height, total_weight: present }) {
  if (!pending) return show("pending", element("p", "faint", "No proposal is approved and waiting."));
  const { state, total_weight: total, needed_weight: needed, spare_weight: spare } = pending;
  const at = (target) => `height ${number(target)}, in about ${timeOf(Math.max(target - height, 0))}`;
  const plan = state === "locked"
    ? `It activates at ${at(pending.activation_height)}.`
    : `If ${percent(needed, total)} of the weight is ready at ${at(pending.cut_off)}, ` +
      `it activates at height ${number(pending.activation_height)}.`;
  const margin = spare < 0
    ? `The ready weight is ${percent(-spare, total)} short of a quorum.`
    : `After the switch, ${percent(spare, total)} of the weight could fail with no halt.`;
  const times = pending.postponements === 1 ? "once" : `${number(pending.postponements)} times`;
  const delay = `Postponed ${times}: ${pending.postponed_because}.`;
  const pill = element("span", `pill ${state === "postponed" ? "warn" : "good"}`, state);
  show(
    "pending",
    element("div", "title", element("strong", "", pending.action), pill),
    element("p", "", plan),
    element("p", "warn", state === "postponed" ? delay : ""),
    element(
      "div",
      "bars",
      ...bar("Approved", pending.approved_weight, (2 * present) / 3, present),
      ...bar("Registered", pending.registered_weight, needed, total),
      ...bar("Ready", pending.ready_weight, needed, total),
    ),
    element("p", "faint", `${margin} The deadline is height ${number(pending.deadline)}.`),
    element("p", "faint", "Proposal ", element("code", "", pending.proposal)),
    ...chaseList(pending),
  );
}

function showProposals({ open, past, total_weight: total }) {
  const line = (one, state) => row(state, one.action, element("code", "faint", one.proposal));
  document.getElementById("history").hidden = open.length + past.length === 0;
  show(
    "proposals",
    ...open.map((one) => line(one, `open, ${percent(one.approved_weight, total)} approve`)),
    ...past.toReversed().map((one) => line(one, `${one.ending} at ${number(one.height)}`)),
  );
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

async function refresh() {
  genesis ??= await get("v1/genesis");
  const status = await get("v1/status");
  showStatus(status);
  const isStalled = showRate(status.height);
  if (!status.caught_up) return showHealth("warn", "Catching up", true);
  const [schedule, validators] = await Promise.all([get("v1/schedule"), get("v1/validators")]);
  showTimeline(schedule);
  showPending(schedule);
  showProposals(schedule);
  showVoters(validators);
  showHealth(isStalled ? "bad" : "good", isStalled ? "No commits" : "Live", false);
}

async function poll() {
  await refresh().catch((error) => showHealth("bad", `No answer: ${error.message}`, true));
  setTimeout(poll, POLL_MS);
}

poll();
