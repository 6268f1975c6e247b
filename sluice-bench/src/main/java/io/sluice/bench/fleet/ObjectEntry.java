package io.sluice.bench.fleet;

/** One version of an object. Its {@code id} names its stripes, and is never reused. */
record ObjectEntry(String id, long size, long modifiedMillis) {
  static ObjectEntry parseEntry(String text) {
    String[] fields = text.split(" ");
    return new ObjectEntry(fields[0], Long.parseLong(fields[1]), Long.parseLong(fields[2]));
  }

  String formatEntry() {
    return id + " " + size + " " + modifiedMillis;
  }

  String getEntityTag() {
    return "\"" + id + "\"";
  }
}
