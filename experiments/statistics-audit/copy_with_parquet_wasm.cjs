// Usage: node copy_with_parquet_wasm.cjs OUTPUT_DIRECTORY FILE... Writes the rows of each file with parquet-rs.
const fs = require("node:fs");
const path = require("node:path");
const { readParquet, writeParquet, WriterPropertiesBuilder } = require("parquet-wasm/node");

const [outputDirectory, ...inputPaths] = process.argv.slice(2);
for (const inputPath of inputPaths) {
  try {
    const properties = new WriterPropertiesBuilder().setMaxRowGroupSize(2048).setDataPageSizeLimit(1024).build();
    const content = writeParquet(readParquet(fs.readFileSync(inputPath)), properties);
    fs.writeFileSync(path.join(outputDirectory, path.basename(inputPath)), content);
  } catch (error) {
    console.log(`skipped ${inputPath}: ${String(error).slice(0, 200)}`);
  }
}
