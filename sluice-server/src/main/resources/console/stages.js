// Shows one query's statement and its tree of stages.
import { createElement, formatCount, formatMillis } from "./elements.js";

export function renderQueryDetail(query) {
  document.getElementById("detail").hidden = false;
  document.getElementById("detail-summary").textContent = [
    query.query_id,
    query.state,
    `${formatMillis(query.elapsed_millis)} elapsed`,
    `${formatMillis(query.queued_millis)} queued`,
    `attempt ${query.attempt_count}`,
    ...(query.error_message ? [query.error_message] : []),
  ].join(" · ");
  document.getElementById("detail-sql").textContent = query.sql.trim();
  const stagesById = new Map(query.stages.map((stage) => [stage.stage_id, stage]));
  const finalStage = query.stages.at(-1);
  document.getElementById("stages").replaceChildren(...(finalStage ? [createSubtree(finalStage, stagesById)] : []));
}

function createSubtree(stage, stagesById) {
  const inputs = stage.input_stage_ids.map((id) => createSubtree(stagesById.get(id), stagesById));
  const waits = Object.entries(stage.wait_millis)
    .filter(([, millis]) => millis > 0)
    .map(([reason, millis]) => `${reason.toLowerCase().replaceAll("_", " ")} ${formatMillis(millis)}`);
  const partitions = `${stage.partition_count} partition${stage.partition_count === 1 ? "" : "s"}`;
  const box = createElement(
    "div",
    "stage",
    createElement("b", "", `Stage ${stage.stage_id} `),
    createElement("span", "muted", partitions),
    createElement("div", "", stage.operators.join(" → ")),
    createElement("div", "running", `${formatCount(stage.output_row_count)} rows, ${formatMillis(stage.cpu_millis)} CPU`),
    createElement("div", "muted", waits.length > 0 ? `Waits: ${waits.join(", ")}` : "No waits"),
  );
  return createElement("div", "subtree", ...(inputs.length > 0 ? [createElement("div", "inputs", ...inputs)] : []), box);
}
