// The form that sorts and filters a board.

import { encodeJson, listFields, parseJson } from "./api.js";
import { createOption, createPair, createSelect } from "./controls.js";
import { formatField, isolateText } from "./format.js";
import { createLoadingElement, Form } from "./forms.js";

/** @typedef {{filter?: string, sort?: string, descending?: boolean}} Selection The query parameters. */

/** Ascending, then descending. Text has no rank: `medium` follows `high`. */
const ORDER_LABELS = ["1 to 9, A to Z", "9 to 1, Z to A"];

/** @param {Selection} selection */
export function describeSelection({ filter, sort, descending }) {
  const conditions = Object.entries(parseJson(filter ?? "{}")).map(([name, value]) => formatField(name, value));
  return [
    conditions.length > 0 && `Only ${conditions.join(", ")}.`,
    (sort !== undefined || descending) &&
      `Sorted by ${isolateText(sort ?? "id")}, ${ORDER_LABELS[Number(Boolean(descending))]}.`,
  ]
    .filter(Boolean)
    .join(" ");
}

/** @param {string} board @param {Selection} selection @param {(selection: Selection) => void} onApply */
export function openFilterForm(board, selection, onApply) {
  const field = createSelect("Filter by", [{ label: "Nothing", value: "" }]);
  const value = createSelect("With the value", []);
  const sort = createSelect("Sort by", [{ label: "Id", value: "" }]);
  const order = createSelect(
    "Order",
    ORDER_LABELS.map((label, index) => ({ label, value: String(index > 0) })),
  );
  const controls = createLoadingElement(async () => {
    const summaries = await listFields(board);
    const fields = summaries.filter(({ is_counter }) => !is_counter);
    const createNameOption = (/** @type {{name: string}} */ { name }) => new Option(isolateText(name), name);
    field.select.append(...fields.map(createNameOption));
    sort.select.append(...summaries.map(createNameOption));
    const showValues = () => {
      const summary = fields.find(({ name }) => name === field.select.value);
      const choices = (summary ? [...summary.values, null] : []).map((value) => ({
        label: value === null ? "(none)" : isolateText(value),
        value: encodeJson({ [field.select.value]: value }),
      }));
      value.select.replaceChildren(...choices.map(createOption));
      value.select.disabled = !summary;
    };
    field.select.onchange = showValues;
    field.select.value = Object.keys(JSON.parse(selection.filter ?? "{}"))[0] ?? "";
    showValues();
    value.select.value = selection.filter ?? "";
    sort.select.value = selection.sort ?? "";
    order.select.value = String(selection.descending ?? false);
    return [createPair(field.element, value.element), createPair(sort.element, order.element)];
  });
  new Form("Sort and filter", [controls], "Apply", () =>
    onApply({
      filter: value.select.value || undefined,
      sort: sort.select.value || undefined,
      descending: order.select.value === "true",
    }),
  );
}
