package dev.pmesh.console;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The files of the web page. They hold nothing about the cluster. */
final class Page {
  private static final List<String> FILES =
      List.of(
          "style.css",
          "icon.svg",
          "main.js",
          "api.js",
          "dom.js",
          "flows.js",
          "layout.js",
          "graph.js",
          "fence.js",
          "health.js",
          "policy.js",
          "observed.js",
          "consent.js",
          "audit.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private Page() {}

  static void addTo(Router router) {
    add(router, "/", "index.html");
    FILES.forEach(file -> add(router, "/" + file, file));
  }

  private static void add(Router router, String path, String file) {
    String type =
        Objects.requireNonNull(TYPES.get(Files.getFileExtension(file))) + ";charset=utf-8";
    router.add(
        "GET " + path,
        Audience.ANYONE,
        exchange ->
            exchange.send(
                type, Resources.toByteArray(Resources.getResource(Page.class, "page/" + file))));
  }
}
