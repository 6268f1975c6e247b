// Usage: node copy_with_parquet_wasm.cjs OUTPUT_DIRECTORY FILE... Writes the rows of each file with parquet-rs.
const fs = require("node:fs");
const path = require("node:path");
const { readParquet, writeParquet, WriterPropertiesBuilder } = require("parquet-wasm/node");

const [outputDirectory, ...inputPaths] = process.argv.slice(2);
fs.mkdirSync(outputDirectory, { recursive: true });
for (const inputPath of inputPaths) {
  const properties = new WriterPropertiesBuilder().setMaxRowGroupSize(20480).setDataPageSizeLimit(8192).build();
  const content = writeParquet(readParquet(fs.readFileSync(inputPath)), properties);
  fs.writeFileSync(path.join(outputDirectory, path.basename(inputPath)), content);
}
