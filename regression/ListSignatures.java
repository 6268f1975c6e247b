import io.sluice.function.FunctionCatalog;
import io.sluice.function.kernel.Overload;
import io.sluice.function.kernel.TypePattern;

/** Prints each overload of a build's scalar and set-returning functions as tab-separated fields. */
void main() {
  for (String name : FunctionCatalog.REGISTRY.listNames()) {
    for (Overload overload : FunctionCatalog.REGISTRY.getOverloads(name)) {
      List<String> parameters = overload.parameters().stream().map(this::formatType).toList();
      IO.println(
          String.join(
              "\t",
              name,
              String.join(",", parameters),
              formatType(overload.result()),
              String.valueOf(overload.variadic()),
              String.valueOf(FunctionCatalog.isSetReturning(name))));
    }
  }
}

String formatType(TypePattern type) {
  return type.name() + (type.array() ? "[]" : "");
}
