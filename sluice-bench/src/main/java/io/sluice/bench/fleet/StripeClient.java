package io.sluice.bench.fleet;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.util.List;

/** Reads and writes the stripes of objects, which are dealt in turn to {@code servers}. */
record StripeClient(List<String> servers, int stripeBytes) {
  /** Starts a reply once the object is known to exist. */
  @FunctionalInterface
  interface OutputOpener {
    OutputStream openOutput() throws IOException;
  }

  void writeObject(ObjectEntry entry, InputStream content) throws IOException {
    for (long start = 0; start < entry.size(); start += stripeBytes) {
      long length = Math.min(stripeBytes, entry.size() - start);
      HttpURLConnection request = openStripe(entry, start, "", "PUT");
      request.setDoOutput(true);
      request.setFixedLengthStreamingMode(length);
      try (OutputStream output = request.getOutputStream()) {
        HttpCalls.copyBytes(content, output, length);
      }
      var _ = HttpCalls.readText(request);
    }
  }

  /** Copies the non-empty range {@code [start, end)}. Returns false if the version is deleted. */
  boolean tryReadRange(ObjectEntry entry, long start, long end, OutputOpener opener)
      throws IOException {
    OutputStream output = null;
    for (long position = start; position < end; ) {
      long offset = position % stripeBytes;
      long length = Math.min(stripeBytes - offset, end - position);
      try (InputStream input =
          openStripe(entry, position, "?" + offset + "," + length, "GET").getInputStream()) {
        output = output == null ? opener.openOutput() : output;
        HttpCalls.copyBytes(input, output, length);
      } catch (FileNotFoundException missing) {
        if (output != null) {
          throw missing;
        }
        return false;
      }
      position += length;
    }
    return true;
  }

  void deleteObject(ObjectEntry entry) throws IOException {
    for (long start = 0; start < entry.size(); start += stripeBytes) {
      var _ = HttpCalls.readText(openStripe(entry, start, "", "DELETE"));
    }
  }

  private HttpURLConnection openStripe(
      ObjectEntry entry, long position, String query, String method) throws IOException {
    long stripeIndex = position / stripeBytes;
    return HttpCalls.openRequest(
        servers.get(Math.floorMod(entry.id().hashCode() + stripeIndex, servers.size())),
        StripeServer.PATH + entry.id() + "-" + stripeIndex + query,
        method);
  }
}
