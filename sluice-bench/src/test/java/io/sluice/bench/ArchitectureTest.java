package io.sluice.bench;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Rules for all modules, which only this one has on its class path. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.sluice");

  @Test
  void keepsPackagesFreeOfCycles() {
    slices().matching("io.sluice.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void keepsPlanningAndFunctionsIndependentOfOperatorsAndStorage() {
    noClasses()
        .that()
        .resideInAnyPackage("io.sluice.sql..", "io.sluice.function..", "io.sluice.expression..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.sluice.execution..", "io.sluice.storage..")
        .check(CLASSES);
  }

  @Test
  void keepsSimulatorOutOfProduct() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..simulation..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..simulation..")
        .check(CLASSES);
  }
}
