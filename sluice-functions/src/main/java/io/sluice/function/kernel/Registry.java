package io.sluice.function.kernel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects overloads. A signature reads {@code name; alias(type, type?, type...) result}, where
 * each type is a {@link TypePattern}, {@code ?} marks an optional parameter and {@code ...} a
 * repeated one. Of equally good overloads, the first one wins.
 */
public final class Registry {
  private final Map<String, List<Overload>> overloads = new HashMap<>();

  /** Adds a strict function. */
  public void addRowFunction(String signature, RowFunction function) {
    addKernel(signature, () -> new RowKernel(function));
  }

  /** Adds a strict function whose result type is computed. */
  public void addRowFunction(String signature, ResultTyper typer, RowFunction function) {
    addKernel(signature, typer, () -> new RowKernel(function));
  }

  /** Adds a function that also receives NULL arguments. */
  public void addNonStrictFunction(String signature, RowFunction function) {
    addOverload(
        signature, null, new Implementation.Scalar(() -> new RowKernel(function), false, false));
  }

  /** Adds a strict function. */
  public void addKernel(String signature, Supplier<Kernel> factory) {
    addKernel(signature, null, factory);
  }

  /** Adds a strict function whose result type is computed. */
  public void addKernel(String signature, @Nullable ResultTyper typer, Supplier<Kernel> factory) {
    addOverload(signature, typer, new Implementation.Scalar(factory, true, false));
  }

  public void addSetFunction(String signature, SetFunction function) {
    addOverload(signature, null, new Implementation.SetReturning(function, true));
  }

  public void addOverload(
      String signature, @Nullable ResultTyper typer, Implementation implementation) {
    int open = signature.indexOf('(');
    int close = signature.indexOf(')');
    TypePattern result = TypePattern.parsePattern(signature.substring(close + 2));
    List<Overload> added = new ArrayList<>();
    List<TypePattern> parameters = new ArrayList<>();
    boolean variadic = signature.startsWith("...", close - 3);
    for (String text : signature.substring(open + 1, variadic ? close - 3 : close).split(",")) {
      if (text.endsWith("?")) {
        added.add(new Overload(List.copyOf(parameters), false, result, typer, implementation));
      }
      if (!text.isEmpty()) {
        parameters.add(TypePattern.parsePattern(text.replace("?", "").strip()));
      }
    }
    added.add(new Overload(List.copyOf(parameters), variadic, result, typer, implementation));
    for (String name : signature.substring(0, open).split(";")) {
      overloads.computeIfAbsent(name.strip(), _ -> new ArrayList<>()).addAll(added);
    }
  }

  public SortedSet<String> listNames() {
    return new TreeSet<>(overloads.keySet());
  }

  public List<Overload> getOverloads(String name) {
    return overloads.getOrDefault(name, List.of());
  }
}
