// The request on screen as code. The token is never part of it.

const forShell = (text) => `'${text.replaceAll("'", "'\\''")}'`;

// A JSON string, number, list or object without true, false and null is also Python.
const forPython = (value) => JSON.stringify(value).replace(/("(?:[^"\\]|\\.)*")|([,:])/g, (_, string, mark) => string ?? `${mark} `);

/** A dropped file is named instead of being spelled out. Only a table holds times of several calendars. */
export function snippet(kind, { query: { request, partial }, place: { fileName, columns }, hasOneCalendar }) {
  if (kind === "link") return location.href;
  const { feature, ...keys } = request;
  const spelled = fileName ? keys : request;
  const file = fileName && `./${fileName}`;
  const named = ["latitude", "longitude", "name"].filter((key) => columns?.[key]).map((key) => [key, String(columns[key])]);
  const url = new URL(".", location).href.replace(/\/$/, "");
  if (kind === "shell") {
    const options = [file && `--feature ${forShell(file)}`, ...named.map(([key, title]) => `--${key}=${forShell(title)}`), partial && "--partial", `-o series.${hasOneCalendar ? "nc" : "csv"}`];
    return [
      "# after cubelake login, or with your token in CUBELAKE_TOKEN",
      `cubelake extract ${forShell(url)} ${options.filter(Boolean).join(" ")} \\`,
      `  ${forShell(JSON.stringify(spelled))}`,
    ].join("\n");
  }
  const given = named.length ? { type: "timeseries", points: file, ...Object.fromEntries(named) } : file;
  const options = ["request", file && `feature=${forPython(given)}`, partial && "partial=True"];
  return [
    "import cubelake",
    "",
    `lake = cubelake.connect(${forPython(url)})  # after cubelake login, or with your token in CUBELAKE_TOKEN`,
    "request = {",
    ...Object.entries(spelled).map(([name, value]) => `    ${forPython(name)}: ${forPython(value)},`),
    "}",
    `result = lake.extract(${options.filter(Boolean).join(", ")})`,
    `print(result.${hasOneCalendar ? "to_xarray" : "to_pandas"}())`,
  ].join("\n");
}
