package io.sluice.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the console's static files from the class path. */
final class ConsoleFiles {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");
  private static final Map<String, byte[]> CONTENTS = new ConcurrentHashMap<>();

  private ConsoleFiles() {}

  static void sendFile(String path, Response response) {
    String name = path.equals("/") ? "/index.html" : path;
    String contentType = CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    if (contentType == null || !name.matches("/[a-z-]+\\.[a-z]+")) {
      throw createNotFound(path);
    }
    response.sendBody(
        HttpResponseStatus.OK, contentType, CONTENTS.computeIfAbsent(name, ConsoleFiles::readFile));
  }

  private static byte[] readFile(String name) {
    try (InputStream input = ConsoleFiles.class.getResourceAsStream("/console" + name)) {
      if (input == null) {
        throw createNotFound(name);
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static HttpException createNotFound(String path) {
    return HttpException.createNotFound("path " + path + " does not exist");
  }
}
